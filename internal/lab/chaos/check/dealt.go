package check

import (
	"slices"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

// membersOf lists a group's hosts in a step, in order of rank. For a dealt group, those are all that entered the step with it.
func (j *job) membersOf(s *step, group int) []record.Host {
	if !j.spec.IsDealt(group) {
		return j.spec.Members(group)
	}
	return slices.DeleteFunc(slices.Clone(j.spec.Hosts), func(h record.Host) bool { return !slices.Contains(s.entered[h].Dealt, group) })
}

// judgeDeal demands of a step that has committed that every site gave each dealt group to one host.
func (j *job) judgeDeal(s *step) {
	for group := range record.MaxGroups {
		members := j.membersOf(s, group)
		if !slices.EqualFunc(members, j.spec.Sites(), func(h record.Host, site string) bool { return h.Site == site }) {
			j.violate(ExactResults, "%s committed, though group %d was dealt to %v", j.name(s), group, members)
		}
	}
}

// judgeRecall compares the dealt groups that a host was told it had with those that it entered the step with.
func (j *job) judgeRecall(s *step, e record.Event) {
	if had := s.entered[e.Host].Dealt; e.Error == "" && !slices.Equal(e.Dealt, had) {
		j.violate(CatchingUp, "%s was told that it had groups %v in %s, and not %v", e.Host, e.Dealt, j.name(s), had)
	} else if e.Error != "" && slices.ContainsFunc(j.spec.Hosts, j.holdsLast) {
		j.violate(CatchingUp, "%s could not learn its groups in %s, which a peer knows: %s", e.Host, j.name(s), e.Error)
	}
}
