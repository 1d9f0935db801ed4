package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAnOutcomeIsOwedUntilItIsHeardHoweverManyJobsCloseSince(t *testing.T) {
	for _, minSites := range []int{0, 2} {
		t.Run(fmt.Sprint("min sites ", minSites), func(t *testing.T) {
			o := newOverlay(t, 3)
			jobs, steps := o.beginJob(collective.JobConfig{MinSites: minSites, Patience: time.Hour})
			wait := func(d time.Duration) {
				for range d / hop {
					o.step()
				}
			}
			steps[2].Seal(o.now)
			wait(time.Second)
			o.cut = mesh.SetOf(2)
			o.commit(steps[:2])
			for i, j := range jobs[:2] {
				j.Leave(o.now)
				wait(time.Second)
				j.NoteDebts(o.now)
				j.Close()
				for n := range 100 { // as a script's other process groups do
					other, _ := o.sites[i].Collectives.Join(o.now, collective.JobConfig{Name: fmt.Sprint(n), Hosts: [][]mesh.Host{{{Site: mesh.Site(i)}}}})
					other.Close()
				}
			}
			wait(time.Minute)
			if owed := o.sites[0].Collectives.Owed(); len(owed) != 1 || owed[0].Site != 2 {
				t.Fatalf("with site 2 cut off, site 0 owes %v", owed)
			}
			o.cut = 0
			o.until(30*time.Second, "paying", func() bool { return len(o.sites[0].Collectives.Owed()) == 0 })
			if outcome, decided := steps[2].Outcome(); !decided || !outcome.Committed {
				t.Errorf("nothing is owed, yet site 2 has the outcome %+v, decided %v", outcome, decided)
			}
		})
	}
}
