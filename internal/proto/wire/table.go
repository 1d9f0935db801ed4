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

	Serial Serial
}

// Serial orders the bulletins that a relay writes in one life.
type Serial struct{ Life, Number uint64 }

// AppendBulletin appends v.
func AppendBulletin(b []byte, v Bulletin) []byte {
	return AppendTable(appendSealed(b, v), v.Table)
}

// TableOfBulletin returns the part of an encoded bulletin that is its table, unchecked.
func TableOfBulletin(bulletin []byte) []byte { return bulletin[len(firstBlock(bulletin)):] }

// DecodeBulletin decodes a bulletin, padded to at least the given number of sites.
func DecodeBulletin(body []byte, sites int) (Bulletin, error) {
	r := NewReader(body)
	v, _ := readSealed[Bulletin](&r)
	r.Require(len(v.Paces) <= mesh.MaxSites)
	var omitted mesh.SiteSet
	v.Table, omitted = readTable(&r, sites)
	r.Require(omitted == 0)
	v.Paces = mesh.Pad(v.Paces, len(v.Table))
	return v, r.Err()
}

// tableHead comes before a table's rows.
type tableHead struct {
	Width   int
	Omitted mesh.SiteSet
}

// AppendTable appends t.
func AppendTable(b []byte, t mesh.Table) []byte {
	b = appendSealed(b, tableHead{Width: len(t)})
	for _, row := range t {
		b = AppendRow(b, row)
	}
	return b
}

// SplitTable returns the rows of what AppendTable has just written.
func SplitTable(table []byte) (rows [][]byte) {
	for rest := table[len(firstBlock(table)):]; len(rest) > 0; {
		size := len(firstBlock(rest))
		size += len(firstBlock(rest[size:]))
		rows, rest = append(rows, rest[:size]), rest[size:]
	}
	return rows
}

// AppendExcerpt appends a table that has only some of those rows.
func AppendExcerpt(b []byte, rows [][]byte, of mesh.SiteSet) []byte {
	b = appendSealed(b, tableHead{len(rows), mesh.Below(len(rows)) &^ of})
	for site, row := range rows {
		if of.Has(mesh.Site(site)) {
			b = append(b, row...)
		}
	}
	return b
}

// CountRows returns how many rows an encoded table says that it has, unchecked.
func CountRows(table []byte) int {
	r := NewReader(table)
	head, _ := readSealed[tableHead](&r)
	return head.Width - head.Omitted.Len()
}

// DecodeTable decodes a table, padded to at least the given number of sites. A row that was omitted has no links.
func DecodeTable(body []byte, sites int) (mesh.Table, error) {
	r := NewReader(body)
	t, _ := readTable(&r, sites)
	return t, r.Err()
}

func readTable(r *Reader, sites int) (mesh.Table, mesh.SiteSet) {
	head, _ := readSealed[tableHead](r)
	r.Require(head.Width <= mesh.MaxSites)
	if r.bad {
		return nil, 0
	}
	t, width := make(mesh.Table, head.Width), max(sites, head.Width)
	for site := range t {
		t[site].Age = mesh.NeverHeard
		if !head.Omitted.Has(mesh.Site(site)) {
			t[site] = readRow(r)
			width = max(width, t[site].Width())
		}
	}
	if r.bad {
		return nil, 0
	}
	for len(t) < width {
		t = append(t, mesh.Row{Age: mesh.NeverHeard})
	}
	for site := range t {
		if !head.Omitted.Has(mesh.Site(site)) {
			t[site] = t[site].Padded(width)
		}
	}
	return t, head.Omitted
}

// AppendRow appends row, which has a link and a backlog for every site. A row
// that was decoded is passed on as its author sealed it, with only its age changed.
func AppendRow(b []byte, row mesh.Row) []byte {
	b = appendSealed(b, uint32(min(max(row.Age, 0), mesh.NeverHeard)/time.Microsecond))
	if row.Sealed != nil {
		return append(b, row.Sealed...)
	}
	return appendFitting(b, &row, &row.Work, &row.Ended)
}

// appendFitting appends a block of v, which holds the work w and the list ended. It leaves out as many
// parties' uses, then jobs' statuses, then builds, then diagnoses, and then of the last endings, as it takes for a bulletin of such blocks to fit a frame.
func appendFitting[T any](b []byte, v *T, w *mesh.Work, ended *[]mesh.Ended) []byte {
	const headers, ageAndPace = 128, 52
	w.Jobs, w.Diagnoses = w.Jobs[:min(len(w.Jobs), mesh.MaxJobs)], w.Diagnoses[:min(len(w.Diagnoses), mesh.MaxDiagnoses)]
	w.Statuses = mesh.Brief(w.Statuses)
	for {
		longer := appendSealed(b, *v)
		switch {
		case len(longer)-len(b) <= (MaxFrame-headers)/max(len(w.To), 1)-ageAndPace, len(w.Uses)+len(w.Statuses)+len(w.Builds)+len(w.Diagnoses)+len(*ended) == 0:
			return longer
		case len(w.Uses) > 0:
			w.Uses = w.Uses[:len(w.Uses)/2]
		case len(w.Statuses) > 0:
			w.Statuses = w.Statuses[:len(w.Statuses)*3/4]
		case len(w.Builds) > 0:
			w.Builds = w.Builds[:len(w.Builds)-1]
		case len(w.Diagnoses) > 0:
			w.Diagnoses = mesh.DropCommonest(w.Diagnoses)
		default:
			*ended = (*ended)[:len(*ended)*7/8]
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
func AppendWork(b []byte, w mesh.Work) []byte {
	return appendFitting(b, &w, &w, new([]mesh.Ended))
}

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
	// EndedAgo has the age in seconds of each of the row's endings.
	EndedAgo []uint32       `most:"256"`
	Load     mesh.RelayLoad // with no ID or weight
}

// AppendReport appends r.
func AppendReport(b []byte, r Report) []byte { return appendSealed(AppendRow(b, r.Row), r) }

// DecodeReport decodes a report, padded to at least the given number of sites.
func DecodeReport(body []byte, sites int) (Report, error) {
	r := NewReader(body)
	row := readRow(&r)
	report, _ := readSealed[Report](&r)
	r.Require(len(report.Lanes) <= mesh.MaxSites)
	row = row.Padded(max(sites, len(report.Lanes)))
	return Report{row, mesh.Pad(report.Lanes, row.Width()), report.EndedAgo, report.Load}, r.Err()
}
