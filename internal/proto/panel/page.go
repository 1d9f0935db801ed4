package panel

import "github.com/braid-net/braid/internal/proto/wire"

// answerRoom is left free in an answer of several records, for its other lists.
const answerRoom = 1 << 10

// page is as many runs as fit some room, or else one, with their warrants.
type page struct {
	records      []Record
	warrants     []Warrants // of each of the records
	finished     []Finished
	endings      []Warrant // of each of the finished
	certificates Certificates
	room         int
}

// fits takes the room for so many bytes and some warrants, and adds their certificates.
func (p *page) fits(x index, size int, warrants ...Warrant) bool {
	all := x.certify(p.certificates, warrants...)
	p.room -= size + len(wire.Append(nil, warrants)) + len(wire.Append(nil, all[len(p.certificates):]))
	if len(all) > mostCertificates || (p.room < 0 && len(p.records)+len(p.finished) > 0) {
		return false
	}
	p.certificates = all
	return true
}

func (p *page) add(x index, e entry) (fits bool) {
	switch {
	case e.Standing.Finished():
		fits = len(p.finished) < pageRuns && p.fits(x, len(e.Run), e.warrants.Standing)
		if fits {
			p.finished, p.endings = append(p.finished, Finished{e.Run, e.Elastic, e.Standing == Ended}), append(p.endings, e.warrants.Standing)
		}
	case len(p.records) < mostRecords:
		fits = p.fits(x, len(wire.Append(nil, e.Record)), e.warrants.View, e.warrants.Standing)
		if fits {
			p.records, p.warrants = append(p.records, e.Record), append(p.warrants, e.warrants)
		}
	}
	return fits
}

// addOthers adds the runs that founders must deal with, and reports whether there are more.
func (p *page) addOthers(x index, q Question) (more bool) {
	for e := range x.under(nameKey(q.Name), q.After) {
		if e.Run != q.Run && e.Related(q.View.Firsts) && !p.add(x, e) {
			return true
		}
	}
	return false
}
