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
	// endingsOfHost bounds one host's, so that a crash loop hides no other's. Its first and its last are kept.
	endingsOfHost = 16
	// willLife is far longer than any outage that a caller would wait out.
	willLife = 7 * 24 * time.Hour
)

type ending struct {
	mesh.Ended
	at       time.Time
	ranAgain bool // its host has, since
}

// HostEnded records that a host's process has ended, for other hosts to read in the site's row.
func (r *Relay) HostEnded(now time.Time, process mesh.Ended) {
	s, earlier := &r.site, []mesh.Ended{}
	for _, e := range s.endings {
		if e.Host == process.Host {
			earlier = append(earlier, e.Ended)
		}
	}
	s.endings = slices.DeleteFunc(s.endings, func(e ending) bool {
		return e.Ended == process || (len(earlier) >= endingsOfHost && e.Ended == earlier[endingsOfHost/2])
	})
	s.endings = append(s.endings, ending{Ended: process, at: now})
}

// ended returns the processes to report, the latest first. One whose host ran again
// is reported anew once that has ended too, since a far host may never have met it.
func (r *Relay) ended(now time.Time) (list []mesh.Ended) {
	s, row := &r.site, &r.site.rows[r.cfg.Site]
	s.endings = slices.DeleteFunc(s.endings, func(e ending) bool { return now.Sub(e.at) > endedLife })
	for i := range slices.Backward(s.endings) {
		e := &s.endings[i]
		runs := row.Hosts.Has(e.Host)
		e.ranAgain = e.ranAgain || (runs && s.written[r.cfg.Site].Sub(e.at) > unlistTime)
		endedAgain := func(other mesh.Ended) bool { return other.Host == e.Host && other != e.Ended }
		if !e.ranAgain || (!runs && slices.ContainsFunc(row.Ended, endedAgain)) {
			list = append(list, e.Ended)
		}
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
