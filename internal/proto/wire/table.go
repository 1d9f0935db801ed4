package wire

import (
	"bytes"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Bulletin is what a lead relay tells its site.
type Bulletin struct {
	Paces []mesh.Pace   // by far site
	Clock time.Duration `wire:"exact"` // the lead's, as the time since 1970: slots are counted by it
	Table mesh.Table    `wire:"-"`     // it follows, in blocks of its own
}

// AppendBulletin appends v.
func AppendBulletin(b []byte, v Bulletin) []byte {
	return AppendTable(appendSealed(b, Newest, v), v.Table)
}

// TableOfBulletin returns the part of an encoded bulletin that is its table, unchecked.
func TableOfBulletin(bulletin []byte) []byte { return bulletin[len(firstBlock(bulletin)):] }

// DecodeBulletin decodes a bulletin, padded to at least the given number of sites.
func DecodeBulletin(body []byte, sites int) (Bulletin, error) {
	r := NewReader(body)
	v, _ := readSealed[Bulletin](&r)
	r.Require(len(v.Paces) <= mesh.MaxSites)
	v.Table = readTable(&r, sites)
	v.Paces = mesh.Pad(v.Paces, len(v.Table))
	return v, r.Err()
}

// AppendTable appends t.
func AppendTable(b []byte, t mesh.Table) []byte {
	b = appendSealed(b, Newest, len(t))
	for _, row := range t {
		b = AppendRow(b, row)
	}
	return b
}

// DecodeTable decodes a table, padded to at least the given number of sites.
func DecodeTable(body []byte, sites int) (mesh.Table, error) {
	r := NewReader(body)
	t := readTable(&r, sites)
	return t, r.Err()
}

func readTable(r *Reader, sites int) (t mesh.Table) {
	rows, _ := readSealed[int](r)
	r.Require(rows <= mesh.MaxSites)
	for !r.bad && len(t) < rows {
		t = append(t, readRow(r))
	}
	if r.bad {
		return nil
	}
	return t.Padded(sites)
}

// AppendRow appends row, which has a link and a backlog for every site. A row
// that was decoded is passed on as its author sealed it, with only its age changed.
func AppendRow(b []byte, row mesh.Row) []byte {
	b = appendSealed(b, Newest, uint32(min(max(row.Age, 0), mesh.NeverHeard)/time.Microsecond))
	if row.Sealed != nil {
		return append(b, row.Sealed...)
	}
	return appendFitting(b, Newest, &row, &row.Work)
}

// appendFitting appends a block of v, which holds the work w. It leaves out of w as many
// builds, and then diagnoses, as it takes for a bulletin of such blocks to fit a frame.
func appendFitting[T any](b []byte, p Protocol, v *T, w *mesh.Work) []byte {
	const headers, ageAndPace = 128, 52
	w.Jobs, w.Diagnoses = w.Jobs[:min(len(w.Jobs), mesh.MaxJobs)], w.Diagnoses[:min(len(w.Diagnoses), mesh.MaxDiagnoses)]
	for {
		longer := appendSealed(b, p, *v)
		switch {
		case len(longer)-len(b) <= (MaxFrame-headers)/max(len(w.To), 1)-ageAndPace, len(w.Builds)+len(w.Diagnoses) == 0:
			return longer
		case len(w.Builds) > 0:
			w.Builds = w.Builds[:len(w.Builds)-1]
		default:
			w.Diagnoses = mesh.DropCommonest(w.Diagnoses)
		}
	}
}

func readRow(r *Reader) mesh.Row {
	age, _ := readSealed[uint32](r)
	row, block := readSealed[mesh.Row](r)
	row.Age, row.Sealed = time.Duration(age)*time.Microsecond, bytes.Clone(block)
	return row
}

// AppendWork appends w, which has a backlog for every site.
func AppendWork(b []byte, p Protocol, w mesh.Work) []byte { return appendFitting(b, p, &w, &w) }

// DecodeWork decodes an endpoint's report, padded to at least the given number of sites.
func DecodeWork(body []byte, sites int) (mesh.Work, error) {
	r := NewReader(body)
	w, _ := readSealed[mesh.Work](&r)
	w.To = mesh.Pad(w.To, sites)
	return w, r.Err()
}

// Report is what a relay tells its lead.
type Report struct {
	Row   mesh.Row        `wire:"-"` // of its own lanes, and the work of the clients whose home it is
	Lanes []mesh.Feedback // by far site
}

// AppendReport appends r.
func AppendReport(b []byte, r Report) []byte { return appendSealed(AppendRow(b, r.Row), Newest, r) }

// DecodeReport decodes a report, padded to at least the given number of sites.
func DecodeReport(body []byte, sites int) (Report, error) {
	r := NewReader(body)
	row := readRow(&r)
	report, _ := readSealed[Report](&r)
	r.Require(len(report.Lanes) <= mesh.MaxSites)
	row = row.Padded(max(sites, len(report.Lanes)))
	return Report{row, mesh.Pad(report.Lanes, row.Width())}, r.Err()
}
