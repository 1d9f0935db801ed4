package mesh

import (
	"slices"
	"time"
)

// Diagnosis is something that a node has found wrong. It travels to every site
// with the work of the node that found it. Package diagnosis lists the codes,
// and puts diagnoses into words.
type Diagnosis struct {
	Code    Code
	Subject Subject
	// Detail follows the subject in a sentence: "loses 5% of its packets".
	// In it, SitesMark stands for the names of Sites.
	Detail string
	Sites  SiteSet
}

// SitesMark lets a state machine, which knows sites only by number, name them.
const SitesMark = "{sites}"

// Code is a kind of trouble, as metrics and alerts name it.
type Code string

// Subject is the machine or site that is at fault.
type Subject struct {
	Role Role
	Site Site
	ID   uint16
}

// Role says what a Subject is.
type Role uint8

// The roles.
const (
	WholeSite Role = iota
	RelayRole
	HostRole
	ControllerRole
	OperatorRole
	LinksRole // the links from the site
	LANRole   // the network inside it
	Roles
)

// Valid implements wire.Limited.
func (r Role) Valid() bool { return r < Roles }

// RelaySubject names a relay.
func RelaySubject(site Site, id uint8) Subject { return Subject{RelayRole, site, uint16(id)} }

// HostSubject names a host.
func HostSubject(h Host) Subject { return Subject{HostRole, h.Site, h.ID} }

// Same reports whether two diagnoses are of one trouble, whatever their details.
func (d Diagnosis) Same(other Diagnosis) bool {
	return d.Code == other.Code && d.Subject == other.Subject
}

// MaxDiagnoses bounds a list. When more than this is wrong at one site, some of each kind will do.
const MaxDiagnoses = 16

// MergeDiagnoses adds to list those of more that it lacks, and joins the Sites of the rest.
func MergeDiagnoses(list, more []Diagnosis) []Diagnosis {
	for _, d := range more {
		if i := slices.IndexFunc(list, d.Same); i >= 0 {
			list[i].Sites |= d.Sites
		} else {
			list = append(list, d)
		}
		if len(list) > MaxDiagnoses {
			list = DropCommonest(list)
		}
	}
	return list
}

// DropCommonest returns a copy of the list without the last of its commonest code. So many nodes with one warning hide no error.
func DropCommonest(list []Diagnosis) []Diagnosis {
	i := lastOfCommonest(list, func(d Diagnosis) Code { return d.Code })
	return slices.Concat(list[:i], list[i+1:])
}

func lastOfCommonest[T any](list []T, codeOf func(T) Code) (last int) {
	counts, most := map[Code]int{}, 0
	for i, item := range list {
		counts[codeOf(item)]++
		if count := counts[codeOf(item)]; count >= most {
			last, most = i, count
		}
	}
	return last
}

// FindingLife is how long a diagnosis stands unless it is raised again. So no
// code has to withdraw one, and none outlives the node or connection that it is about.
const FindingLife = 3 * time.Second

// Findings is the diagnoses that one node has made. The zero value holds none.
type Findings struct{ held []finding }

type finding struct {
	Diagnosis
	until time.Time
}

// Raise makes d stand for FindingLife, in place of any that is the Same and has the same Sites.
func (f *Findings) Raise(now time.Time, d Diagnosis) { f.RaiseUntil(now, now.Add(FindingLife), d) }

// RaiseUntil is Raise for a trouble that can be checked only rarely.
func (f *Findings) RaiseUntil(now, until time.Time, d Diagnosis) {
	f.held = slices.DeleteFunc(f.held, func(old finding) bool { return !now.Before(old.until) })
	i := slices.IndexFunc(f.held, func(old finding) bool { return d.Same(old.Diagnosis) && d.Sites == old.Sites })
	if i >= 0 {
		f.held[i] = finding{d, until}
		return
	}
	f.held = append(f.held, finding{d, until})
	if len(f.held) > MaxDiagnoses+MaxSites {
		i = lastOfCommonest(f.held, func(held finding) Code { return held.Code })
		f.held = slices.Delete(f.held, i, i+1)
	}
}

// Withdraw ends at once the diagnosis that is the Same as d, if one stands.
func (f *Findings) Withdraw(d Diagnosis) {
	f.held = slices.DeleteFunc(f.held, func(old finding) bool { return d.Same(old.Diagnosis) })
}

// Standing returns the diagnoses that stand, oldest first.
func (f *Findings) Standing(now time.Time) []Diagnosis {
	var standing []Diagnosis
	for _, held := range f.held {
		if now.Before(held.until) {
			standing = MergeDiagnoses(standing, []Diagnosis{held.Diagnosis})
		}
	}
	return standing
}

// Concerning returns the node's own diagnoses, and those that its site's row makes of it.
func (f *Findings) Concerning(now time.Time, self Subject, row Row) []Diagnosis {
	list := f.Standing(now)
	for _, d := range row.Work.Diagnoses {
		if d.Subject == self && row.Age < RowLife {
			list = MergeDiagnoses(list, []Diagnosis{d})
		}
	}
	return list
}
