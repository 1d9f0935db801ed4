package agent

import (
	"strings"
	"testing"
)

func TestASocketPathThatIsTooLongNamesWhatSetsIt(t *testing.T) {
	_, err := Listen(strings.Repeat("/scratch", 14))
	if err == nil || !strings.Contains(err.Error(), "TMPDIR") || !strings.Contains(err.Error(), "--socket") {
		t.Errorf("got %v", err)
	}
}
