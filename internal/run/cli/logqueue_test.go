package cli

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestADaemonNeverWaitsForItsLogAndCountsWhatItDrops(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	for _, daemon := range daemons {
		log, blocked := io.Pipe()
		defer time.AfterFunc(30*time.Second, func() { log.Close() }).Stop()
		root := newRootCommand()
		root.SetArgs([]string{daemon, "--config", "none.yaml"})
		root.SetErr(blocked)
		_ = root.ExecuteContext(t.Context()) // it has set up its log before it misses that file

		const written = 10_000
		for n := range written {
			slog.Info("line", "n", n)
		}
		lines, kept := bufio.NewScanner(log), 0
		for lines.Scan() && strings.Contains(lines.Text(), "msg=line") {
			kept++
		}
		if kept < 1000 || !strings.HasSuffix(lines.Text(), fmt.Sprint("lines=", written-kept)) {
			t.Fatalf("%s: it kept %d lines, and then said %q", daemon, kept, lines.Text())
		}
	}
}
