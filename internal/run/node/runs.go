package node

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/sys/contact"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/runstore"
)

// runs is what a relay keeps for jobs.
type runs struct {
	path    string
	store   *runstore.Store  // only keepRuns uses it
	anchor  *runstore.Anchor // likewise
	waiting drive.Signal

	// Guarded by the relay's driver:
	desk     *panel.Desk
	setAside bool // as of the store's last inspection
	foreseen error
}

// newRuns does not touch the disk, so no state of that keeps a relay from starting.
func (r *Relay) newRuns() runs {
	s := runs{path: r.node.RunsFile(), waiting: drive.NewSignal()}
	s.store = runstore.New(s.path)
	s.store.OnDamage = func(err error) {
		r.log.Error("the relay begins again with no runs, and catches up from the others", "file", s.path, "error", err)
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	notary := pki.Hosts{Credentials: r.node.Credentials, SiteName: func(s mesh.Site) string { return r.cluster.Load().SiteName(s) }}
	s.anchor = &runstore.Anchor{Path: runstore.AnchorPath(r.node.Credentials.UniqueName()), OnFault: func(err error) {
		r.log.Warn("a restart of the cluster's only relay will lose its jobs; let it write /dev/shm, or add a second", "error", err)
	}}
	acceptor := panel.NewAcceptor(r.site, uint8(r.node.ID), s.store, random)
	acceptor.Anchor = s.anchor
	s.desk = panel.NewDesk(acceptor, notary, s.waiting.Raise)
	return s
}

// Retire deletes what the relay keeps outside its folders, once Run has returned. It is for a cluster that will not run again.
func (r *Relay) Retire() { _ = os.Remove(r.runs.anchor.Path) } // most have none

// lastWrite is how long a relay that is ending waits for its disk: longer than any but a hung one takes.
const lastWrite = 2 * panel.SlowDisk

// attendDisk runs keepRuns, and gives it up if that hangs once ctx has ended.
func (r *Relay) attendDisk(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		r.keepRuns(ctx)
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(lastWrite):
	}
}

// keepRuns does the disk's work, outside the relay's lock, until ctx ends.
func (r *Relay) keepRuns(ctx context.Context) {
	s := &r.runs
	defer s.store.Close()
	inspections := time.NewTicker(contact.Period)
	defer inspections.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done(): // the end of a lifeline may still be waiting
		case <-s.waiting:
		case <-inspections.C:
			setAside, foreseen := s.store.Inspect()
			r.driver.Do(func(time.Time) { s.setAside, s.foreseen = setAside, foreseen })
		}
		c := r.cluster.Load()
		s.anchor.Want(len(slices.Concat(c.RelaysOfSites()...)) == 1 && c.Has(r.node.Identity), c.Revision)
		batch := s.desk.Take(r.driver.Lock())
		r.driver.Unlock()
		if batch != nil {
			batch.Run()
			r.driver.Do(func(now time.Time) { s.desk.Finish(now, batch) })
		}
	}
}

// diagnoseDiskLocked says what is wrong with the relay's disk.
func (r *Relay) diagnoseDiskLocked(now time.Time) {
	raise := func(code mesh.Code, format string, args ...any) {
		r.core.Findings.Raise(now, mesh.Diagnosis{Code: code, Subject: mesh.RelaySubject(r.site, uint8(r.node.ID)), Detail: fmt.Sprintf(format, args...)})
	}
	s := &r.runs
	health := s.desk.Health(now)
	if fault := cmp.Or(health.Fault, s.foreseen); fault != nil {
		raise(diagnosis.DiskFailing, "cannot save the runs of jobs: %v", fault)
	}
	if health.Delay >= panel.SlowDisk {
		raise(diagnosis.DiskSlow, "takes over %v to save to %s", panel.SlowDisk, s.path)
	}
	if s.setAside {
		raise(diagnosis.DiskDamaged, "found its file of runs damaged, and has set it aside as %s", s.path+runstore.DamagedSuffix)
	}
	if health.Full {
		raise(diagnosis.TooManyRuns, "takes no new jobs, since %s holds 1 GiB", s.path)
	}
}
