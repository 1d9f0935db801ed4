package relay

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// endedLife is as long as an outage that jobs wait out by default: a far site may hear of nothing until then.
	endedLife = 30 * time.Minute
	// unlistTime is ample for a host that has ended to leave its site's row. If it is there later, it runs again, and speaks for itself.
	unlistTime = 10 * time.Second
	// willLife is far longer than any outage that a caller would wait out.
	willLife = 7 * 24 * time.Hour
)

type ending struct {
	mesh.Ended
	at time.Time
}

// HostEnded records that a host's process has ended, for other hosts to read in the site's row.
func (r *Relay) HostEnded(now time.Time, process mesh.Ended) {
	r.site.endings = slices.DeleteFunc(r.site.endings, func(e ending) bool { return e.Host == process.Host })
	r.site.endings = append(r.site.endings, ending{process, now})
}

// ended returns the processes to report, the latest first.
func (r *Relay) ended(now time.Time) (list []mesh.Ended) {
	s := &r.site
	s.endings = slices.DeleteFunc(s.endings, func(e ending) bool {
		runsAgain := s.written[r.cfg.Site].Sub(e.at) > unlistTime && s.rows[r.cfg.Site].Hosts.Has(e.Host)
		return runsAgain || now.Sub(e.at) > endedLife
	})
	for _, e := range slices.Backward(s.endings) {
		list = append(list, e.Ended)
	}
	return list[:min(len(list), mesh.MaxEnded)]
}

func minutes(t time.Time) uint32 { return uint32(t.Unix() / 60) }

// KeepWill records what a host has left, for other hosts to read in the site's row.
func (r *Relay) KeepWill(now time.Time, will mesh.Will) {
	will.Kept = minutes(now)
	r.site.wills = mesh.LatestWills(r.site.wills, []mesh.Will{will})
}

// wills returns those to report. Every relay keeps what the row has, so they outlast all but the restart of the whole site at once.
func (r *Relay) wills(now time.Time) []mesh.Will {
	s, oldest := &r.site, minutes(now.Add(-willLife))
	s.wills = slices.DeleteFunc(mesh.LatestWills(s.wills, s.rows[r.cfg.Site].Wills), func(w mesh.Will) bool { return w.Kept < oldest })
	return s.wills
}
