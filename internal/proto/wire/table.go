package wire

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// maxJobs bounds the distinct sets of sites that one report or plan describes.
const maxJobs = 16

// Bulletin is what a lead relay tells its site.
type Bulletin struct {
	Paces []mesh.Pace   // by far site
	Clock time.Duration // the lead's, as the time since 1970: slots are counted by it
	Table mesh.Table
}

// AppendBulletin appends v.
func AppendBulletin(b []byte, v Bulletin) []byte {
	b = appendSealed(b, Newest, v, func(b []byte, v Bulletin) []byte {
		b = append(b, byte(len(v.Paces)))
		for _, p := range v.Paces {
			b = appendPace(b, p)
		}
		return binary.BigEndian.AppendUint64(b, uint64(v.Clock))
	})
	return AppendTable(b, v.Table)
}

// TableOfBulletin returns the part of an encoded bulletin that is its table, unchecked.
func TableOfBulletin(bulletin []byte) []byte { return bulletin[len(firstBlock(bulletin)):] }

// DecodeBulletin decodes a bulletin, padded to at least the given number of sites.
func DecodeBulletin(body []byte, sites int) (Bulletin, error) {
	r := NewReader(body)
	v, _ := readSealed(&r, func(r *Reader) Bulletin {
		return Bulletin{Paces: list(r, r.width(), func() mesh.Pace { return readPace(r) }), Clock: time.Duration(r.U64())}
	})
	v.Table = readTable(&r, sites)
	v.Paces = mesh.Pad(v.Paces, len(v.Table))
	return v, r.Err()
}

// AppendTable appends t.
func AppendTable(b []byte, t mesh.Table) []byte {
	b = appendSealed(b, Newest, byte(len(t)), func(b []byte, rows byte) []byte { return append(b, rows) })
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

func readTable(r *Reader, sites int) mesh.Table {
	rows, _ := readSealed(r, (*Reader).width)
	return mesh.Table(list(r, rows, func() mesh.Row { return readRow(r) })).Padded(sites)
}

// AppendRow appends row, which has a link and a backlog for every site. A row
// that was decoded is passed on as its author sealed it, with only its age changed.
func AppendRow(b []byte, row mesh.Row) []byte {
	b = appendSealed(b, Newest, uint32(min(max(row.Age, 0), mesh.NeverHeard)/time.Microsecond), binary.BigEndian.AppendUint32)
	if row.Sealed != nil {
		return append(b, row.Sealed...)
	}
	return appendSealed(b, Newest, row, appendRowFields)
}

// rowLimit is the size of a row's fields at which a bulletin would just fit a frame.
func rowLimit(sites int) int {
	const headers, seals = 128, 20 + paceSize
	return (MaxFrame-headers)/max(sites, 1) - seals
}

func appendRowFields(b []byte, row mesh.Row) []byte {
	limit := len(b) + rowLimit(len(row.Links))
	b = append(b, byte(len(row.Links)))
	for _, l := range row.Links {
		b = append(AppendBool(AppendBool(b, l.Up), l.Full), l.Width, byte(l.Inbound))
		b = AppendDuration(AppendDuration(AppendDuration(b, l.RTT), l.Lag), l.Wait)
		b = AppendAmount(AppendAmount(AppendAmount(AppendAmount(b, l.Loss), l.Capacity), l.Whole), l.Rate)
	}
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(row.Relays))), row.Relays...)
	b = append(append(b, byte(len(row.Sick))), row.Sick...)
	b = appendHostSet(b, row.Hosts)
	for _, bytes := range row.Sent {
		b = AppendAmount(b, bytes)
	}
	b, work := Newest.Begin(b) // a message of its own, so that both can grow
	return work.End(appendWorkFields(b, row.Work, limit))
}

// DecodeRow decodes one row, padded to at least the given number of sites.
func DecodeRow(body []byte, sites int) (mesh.Row, error) {
	r := NewReader(body)
	row := readRow(&r).Padded(sites)
	return row, r.Err()
}

func readRow(r *Reader) mesh.Row {
	age, _ := readSealed(r, (*Reader).U32)
	row, block := readSealed(r, readRowFields)
	row.Age, row.Sealed = time.Duration(age)*time.Microsecond, bytes.Clone(block)
	return row
}

func readRowFields(r *Reader) mesh.Row {
	var row mesh.Row
	row.Links = list(r, r.width(), func() mesh.Link {
		return mesh.Link{Up: r.Bool(), Full: r.Bool(), Width: r.U8(), Inbound: mesh.Defects(r.U8()),
			RTT: r.Duration(), Lag: r.Duration(), Wait: r.Duration(),
			Loss: min(r.Amount(), 1), Capacity: r.Amount(), Whole: r.Amount(), Rate: r.Amount()}
	})
	relays := int(r.U16())
	r.Require(relays <= mesh.MaxRelays)
	row.Relays = list(r, relays, r.U8)
	row.Sick = list(r, int(r.U8()), r.U8)
	row.Hosts = readHostSet(r)
	for p := range row.Sent {
		row.Sent[p] = uint64(r.Amount())
	}
	outside := r.Enter()
	row.Work = readWorkFields(r)
	r.Leave(outside)
	return row
}

// AppendWork appends w, which has a backlog for every site.
func AppendWork(b []byte, p Protocol, w mesh.Work) []byte {
	return appendSealed(b, p, w, func(b []byte, w mesh.Work) []byte { return appendWorkFields(b, w, len(b)+rowLimit(len(w.To))) })
}

// appendWorkFields leaves out the diagnoses and builds that would make b longer than limit.
func appendWorkFields(b []byte, w mesh.Work, limit int) []byte {
	b = append(binary.BigEndian.AppendUint32(b, w.Revision), byte(len(w.To)))
	for _, to := range w.To {
		b = AppendAmount(AppendAmount(AppendAmount(b, to.Stream), to.Routed), to.Tree)
	}
	jobs := w.Jobs[:min(len(w.Jobs), maxJobs)]
	b = append(b, byte(len(jobs)))
	for _, j := range jobs {
		b = AppendAmount(AppendAmount(binary.BigEndian.AppendUint32(b, uint32(j.Sites)), j.Unassigned), j.Outstanding)
	}
	b = appendDiagnoses(appendLags(b, w.Lags), w.Diagnoses, limit)
	return appendBuilds(b, w.Builds, limit)
}

// DecodeWork decodes an endpoint's report, padded to at least the given number of sites.
func DecodeWork(body []byte, sites int) (mesh.Work, error) {
	r := NewReader(body)
	w, _ := readSealed(&r, readWorkFields)
	w.To = mesh.Pad(w.To, sites)
	return w, r.Err()
}

func readWorkFields(r *Reader) mesh.Work {
	size := func() uint64 { return uint64(r.Amount()) }
	w := mesh.Work{Revision: r.U32(), To: list(r, r.width(), func() mesh.Backlog {
		return mesh.Backlog{Stream: size(), Routed: size(), Tree: size()}
	})}
	jobs := int(r.U8())
	r.Require(jobs <= maxJobs)
	w.Jobs = list(r, jobs, func() mesh.JobWork {
		return mesh.JobWork{Sites: readSiteSet(r), Unassigned: size(), Outstanding: size()}
	})
	w.Lags = readLags(r)
	w.Diagnoses = readDiagnoses(r)
	w.Builds = readBuilds(r)
	return w
}

func readSiteSet(r *Reader) mesh.SiteSet {
	set := r.U32()
	r.Require(set != 0)
	return mesh.SiteSet(set)
}
