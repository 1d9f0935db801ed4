// Package diagnosis says what is wrong, with which machine or setting, and what to do.
//
// A state machine raises a mesh.Diagnosis in its mesh.Findings for as long as
// the trouble lasts, and nothing more is asked of it. The diagnosis goes with
// the node's reports into its site's row, and so to every site. From there it
// reaches braid status, braid doctor, the page and the controller's log and
// metrics. The node that made it, and the node that it names, also show it in
// their own log, /readyz and metrics, which works when they are cut off.
package diagnosis

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Severity says whether a problem makes braid status fail.
type Severity string

// Only an Error does.
const (
	Warning Severity = "warning"
	Error   Severity = "error"
)

// Problem is something that is wrong now, in words.
type Problem struct {
	Code     mesh.Code `json:"code"`
	Severity Severity  `json:"severity"`
	Site     string    `json:"site,omitempty"`
	Subject  string    `json:"subject"` // such as "relay oregon/3"
	Text     string    `json:"text"`    // a sentence that names the subject
	Fix      string    `json:"fix"`
}

// New returns the problem whose text is subject and then detail.
func New(code mesh.Code, site, subject, detail string) Problem {
	advice, known := catalogue[code]
	if !known { // from a newer node
		advice.severity = Warning
	}
	return Problem{code, advice.severity, site, subject, subject + " " + detail, advice.fix}
}

// Key identifies a problem while the figures in its text change.
type Key struct {
	Code    mesh.Code
	Subject string
}

// Key returns the problem's key.
func (p Problem) Key() Key { return Key{p.Code, p.Subject} }

// String gives the text and the fix.
func (p Problem) String() string { return p.Text + "; fix: " + p.Fix }

// Explain puts diagnoses into words, given a way to name sites.
func Explain(list []mesh.Diagnosis, name func(mesh.Site) string) []Problem {
	var problems []Problem
	for _, d := range list {
		var others []string
		for _, site := range d.Sites.Sites() {
			others = append(others, name(site))
		}
		site := name(d.Subject.Site)
		detail := strings.ReplaceAll(d.Detail, mesh.SitesMark, strings.Join(others, ", "))
		problems = append(problems, New(d.Code, site, Subject(d.Subject, site), detail))
	}
	return problems
}

// Subject names a machine of the named site, or the site itself.
func Subject(s mesh.Subject, site string) string {
	switch s.Role {
	case mesh.RelayRole:
		return fmt.Sprintf("relay %s/%d", site, s.ID)
	case mesh.HostRole:
		return fmt.Sprintf("host %s/%d", site, s.ID)
	case mesh.ControllerRole:
		return "the controller"
	case mesh.OperatorRole:
		return fmt.Sprintf("operator %s/%d", site, s.ID)
	case mesh.LinksRole:
		return "the links from " + site
	case mesh.LANRole:
		return "the network inside " + site
	}
	return site
}

// Log logs each problem when it begins and when it ends. The zero value is ready.
type Log struct{ open []Problem }

// Update takes all the problems that there are now.
func (l *Log) Update(log *slog.Logger, problems []Problem) {
	for _, p := range problems {
		if has(l.open, p) {
			continue
		}
		write := log.Warn
		if p.Severity == Error {
			write = log.Error
		}
		write(p.Text, "code", p.Code, "fix", p.Fix)
	}
	for _, p := range l.open {
		if !has(problems, p) {
			log.Info("no longer so: "+p.Text, "code", p.Code)
		}
	}
	l.open = problems
}

func has(problems []Problem, p Problem) bool {
	return slices.ContainsFunc(problems, func(other Problem) bool { return other.Key() == p.Key() })
}
