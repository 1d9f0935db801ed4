package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// An ending is in every row for endedLife, as long as an outage that jobs wait out by default. A far end may be away for longer still,
	// so it is then recalled for recallTime in each recallEvery. That spares the rows of a site whose hosts are idle between runs.
	endedLife               = 30 * time.Minute
	recallTime, recallEvery = 5 * time.Second, time.Minute
	// unlistTime is ample for a host that has ended to leave its site's row. If it is there later, it runs again, and speaks for itself.
	unlistTime = 10 * time.Second
	// endingsOfHost bounds one host's, so that a crash loop hides no other'rs. Its first and its last are kept.
	endingsOfHost = 16
	// Each row's worth of wills is shown for willTurn, so a host sees all in a minute.
	willTurn = 2 * time.Second
)

type ending struct {
	mesh.Ended
	at       time.Time
	ranAgain bool // its host has, since
	// Once another process has attached as its host: the endings of that host's which were known by then.
	superseded []mesh.Ended
}

// hostEnded records that a host's process has ended, for other hosts to read in the site's row.
func (rs *records) hostEnded(now time.Time, process mesh.Ended) {
	rs.cfg.Desk.HostEnded(panel.Process{Host: mesh.Host{Site: rs.cfg.Site, ID: process.Host}, ID: process.Process})
	var earlier []mesh.Ended
	for _, e := range rs.endings {
		if e.Host == process.Host {
			earlier = append(earlier, e.Ended)
		}
	}
	rs.endings = slices.DeleteFunc(rs.endings, func(e ending) bool {
		return e.Ended == process || (len(earlier) >= endingsOfHost && e.Ended == earlier[endingsOfHost/2])
	})
	rs.endings = append(rs.endings, ending{Ended: process, at: now})
}

// agedEnding is an ending, and how many seconds ago a relay saw it.
type agedEnding struct {
	mesh.Ended
	ago uint32
}

// endingsOf returns those of a report. If that gives no ages, their order stands in.
func endingsOf(report *wire.Report) (all []agedEnding) {
	for i, e := range report.Row.Ended {
		all = append(all, agedEnding{e, uint32(i)})
		if i < len(report.EndedAgo) {
			all[i].ago = report.EndedAgo[i]
		}
	}
	return all
}

// rankEndings returns as many as a row holds, and their ages: each host's latest, and then the others from the latest back.
func rankEndings(all []agedEnding) (list []mesh.Ended, ages []uint32) {
	slices.SortStableFunc(all, func(a, b agedEnding) int { return cmp.Compare(a.ago, b.ago) })
	var hosts mesh.HostSet
	for _, latestOnly := range [...]bool{true, false} {
		for _, e := range all {
			if len(list) < mesh.MaxEnded && !(latestOnly && hosts.Has(e.Host)) && !slices.Contains(list, e.Ended) {
				hosts.Add(e.Host)
				list, ages = append(list, e.Ended), append(ages, e.ago)
			}
		}
	}
	return list, ages
}

// ended returns the processes to report, and their ages. One whose host ran again
// is reported anew once that has ended too, since a far host may never have met it.
func (rs *records) ended(now time.Time) (list []mesh.Ended, ages []uint32) {
	var all []agedEnding
	row := &rs.rows[rs.cfg.Site]
	recalled := rs.clock.read(now)%recallEvery < recallTime // at the same time at all the site's relays
	for i := range slices.Backward(rs.endings) {
		e := &rs.endings[i]
		runs := row.Hosts.Has(e.Host)
		e.ranAgain = e.ranAgain || (runs && rs.written[rs.cfg.Site].Sub(e.at) > unlistTime)
		if now.Sub(e.at) > endedLife && !recalled {
			continue
		}
		endedAgain := func(other mesh.Ended) bool { return other.Host == e.Host && other != e.Ended }
		if !e.ranAgain || (!runs && slices.ContainsFunc(row.Ended, endedAgain)) {
			all = append(all, agedEnding{e.Ended, uint32(now.Sub(e.at) / time.Second)})
		}
	}
	return rankEndings(all)
}

// restarted returns the hosts that have attached since an ending that is still reported, and have not ended again.
func (rs *records) restarted() (hosts mesh.HostSet) {
	for i := range rs.endings {
		e := &rs.endings[i]
		c := rs.fw.hosts[e.Host]
		if e.ranAgain || (e.superseded == nil && (c == nil || c.attached.Before(e.at))) {
			continue
		}
		reported := slices.DeleteFunc(slices.Clone(rs.rows[rs.cfg.Site].Ended), func(other mesh.Ended) bool { return other.Host != e.Host })
		if e.superseded == nil {
			e.superseded = append(reported, e.Ended)
		}
		if !slices.ContainsFunc(reported, func(other mesh.Ended) bool { return !slices.Contains(e.superseded, other) }) {
			hosts.Add(e.Host)
		}
	}
	return hosts
}

func minutes(t time.Time) uint32 { return uint32(t.Unix() / 60) }

// keepWill records what a host has left, for other hosts to read in the site's row.
func (rs *records) keepWill(now time.Time, will mesh.Will) {
	will.Kept = minutes(now)
	rs.copyWills([]mesh.Will{will})
	rs.cfg.Desk.KeepWills([]mesh.Will{will}, nil)
}

func (rs *records) copyWills(wills []mesh.Will) {
	for _, w := range wills {
		if slices.ContainsFunc(rs.kept, func(kept mesh.Will) bool { return kept.Seal == w.Seal }) {
			continue
		}
		at, _ := slices.BinarySearchFunc(rs.kept, w, func(a, b mesh.Will) int { return cmp.Or(cmp.Compare(b.Kept, a.Kept), cmp.Compare(a.Seal, b.Seal)) })
		rs.kept = slices.Insert(rs.kept, at, w)
		if len(rs.kept) > panel.MostWills {
			rs.cfg.Desk.ArchiveWill(rs.kept[panel.MostWills])
			rs.kept = rs.kept[:panel.MostWills]
		}
	}
}

// wills returns those whose turn it is to be reported. Every relay keeps what any site's row has had, so they last while one of those relays runs, or the one that took them has its disk.
func (rs *records) wills(now time.Time) []mesh.Will {
	for i := range rs.rows {
		rs.copyWills(rs.rows[i].Wills)
	}
	turns := slices.Collect(slices.Chunk(rs.kept, mesh.MaxWills))
	if len(turns) == 0 {
		return nil
	}
	return slices.Clone(turns[uint64(now.UnixNano()/int64(willTurn))%uint64(len(turns))])
}
