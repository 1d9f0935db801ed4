package diagnosis

import (
	"bytes"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestTheRunbookCoversEveryCode(t *testing.T) {
	runbook, err := os.ReadFile("../../../docs/runbook.md")
	if err != nil {
		t.Fatal(err)
	}
	for code := range catalogue {
		if !bytes.Contains(runbook, []byte("`"+code+"`")) {
			t.Errorf("docs/runbook.md does not mention %s", code)
		}
	}
}

func TestATroubleIsLoggedOnceWhileItsFiguresChange(t *testing.T) {
	var text bytes.Buffer
	var findings mesh.Findings
	var log Log
	now := time.Unix(0, 0)
	for _, detail := range []string{"loses 1% to {sites}", "loses 2% to {sites}", "", "", "", ""} {
		now = now.Add(time.Second)
		if detail != "" {
			findings.Raise(now, mesh.Diagnosis{Code: RelayDown, Subject: mesh.RelaySubject(0, 3), Detail: detail, Sites: mesh.SetOf(1, 2)})
		}
		log.Update(slog.New(slog.NewTextHandler(&text, nil)), Explain(findings.Standing(now), func(s mesh.Site) string { return "abc"[s : s+1] }))
	}
	lines := strings.Split(strings.TrimSpace(text.String()), "\n")
	if len(lines) != 2 || !strings.Contains(lines[0], "relay a/3 loses 1% to b, c") || !strings.Contains(lines[1], "no longer so") {
		t.Errorf("the log is:\n%s", &text)
	}
}
