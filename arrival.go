package braid

import (
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// A receiver remembers so many copies, and so many of their files, in case their senders dial again.
const maxArrivals, maxArrivedFiles = 4096, 4_000_000

// arrival is a copy that has begun to come. It must not replace a file of one that began later and has succeeded.
type arrival struct {
	id        uint64
	files     []uint64 // hashes of their resolved paths, sorted
	overtaken atomic.Bool
}

func newArrival(i invitation, destination string) *arrival {
	a := &arrival{id: i.ID}
	for _, e := range i.Files.Entries {
		if !e.Mode.IsDir() {
			a.files = append(a.files, xxh3.HashString(path.Join(destination, e.Path)))
		}
	}
	slices.Sort(a.files)
	return a
}

// arrive remembers a copy, or returns what it remembers already.
func (o *objects) arrive(a *arrival) *arrival {
	files := len(a.files)
	for _, earlier := range o.arrivals {
		if earlier.id == a.id && slices.Equal(earlier.files, a.files) {
			return earlier
		}
		files += len(earlier.files)
	}
	for len(o.arrivals) >= maxArrivals || files > maxArrivedFiles {
		files -= len(o.arrivals[0].files)
		o.arrivals = slices.Delete(o.arrivals, 0, 1)
	}
	o.arrivals = append(o.arrivals, a)
	return a
}

func (a *arrival) check(to string) error {
	if a.overtaken.Load() {
		return fmt.Errorf("a later copy has written to %s since this one began", to)
	}
	return nil
}

func (a *arrival) sharesAFile(b *arrival) bool {
	if len(a.files) > len(b.files) {
		a, b = b, a
	}
	return slices.ContainsFunc(a.files, func(file uint64) bool {
		_, found := slices.BinarySearch(b.files, file)
		return found
	})
}

// commitInOrder commits a copy unless it has been overtaken. It then has overtaken the earlier ones with which it shares a file.
func (e *Endpoint) commitInOrder(own *arrival, to string, commit func() error) error {
	if err := own.check(to); err != nil {
		return err
	}
	if err := commit(); err != nil {
		return err
	}
	var earlier []*arrival
	e.driver.Do(func(time.Time) {
		earlier = slices.Clone(e.objects.arrivals[:max(0, slices.Index(e.objects.arrivals, own))])
	})
	for _, a := range earlier {
		if a.sharesAFile(own) {
			a.overtaken.Store(true)
		}
	}
	return nil
}
