package cli

import (
	"log/slog"
	"os/exec"
	"strings"
	"testing"
)

func TestASignalThatEndsTheCommandIsNamed(t *testing.T) {
	var said strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&said, nil)))
	program := exec.Command("/bin/sh", "-c", "kill -KILL $$")
	if err := program.Run(); program.ProcessState == nil {
		t.Fatal(err)
	}
	status := StatusOf(program.ProcessState)
	if status != exitStatus(137) || !strings.Contains(said.String(), "signal=killed") {
		t.Errorf("%v, and the log has %q", status, said.String())
	}
}
