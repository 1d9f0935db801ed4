package wire

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/mesh"
)

// maxJobs bounds the distinct sets of sites that one report or plan describes.
const maxJobs = 16

// View is what a lead relay tells its site.
type View struct {
	Probes []uint8 // by far site: a change asks the trunk's lanes to measure it, all at once
	Table  mesh.Table
}

// AppendView appends v.
func AppendView(b []byte, v View) []byte {
	b = appendSealed(b, v.Probes, func(b, probes []byte) []byte { return append(b, probes...) })
	return AppendTable(b, v.Table)
}

// TableOfView returns the part of an encoded view that is its table, unchecked.
func TableOfView(view []byte) []byte { return view[len(firstBlock(view)):] }

// DecodeView decodes the view of a cluster with the given number of sites.
func DecodeView(body []byte, sites int) (View, error) {
	r := NewReader(body)
	probes, _ := readSealed(&r, func(r *Reader) []uint8 { return list(r, sites, r.U8) })
	v := View{Probes: probes, Table: readTable(&r, sites)}
	return v, r.Err()
}

// AppendTable appends t.
func AppendTable(b []byte, t mesh.Table) []byte {
	for _, row := range t {
		b = AppendRow(b, row)
	}
	return b
}

// DecodeTable decodes a table with the given number of sites.
func DecodeTable(body []byte, sites int) (mesh.Table, error) {
	r := NewReader(body)
	t := readTable(&r, sites)
	return t, r.Err()
}

func readTable(r *Reader, sites int) mesh.Table {
	return list(r, sites, func() mesh.Row { return readRow(r, sites) })
}

// AppendRow appends row, which has a link and a backlog for every site. A row
// that was decoded is passed on as its author sealed it, with only its age changed.
func AppendRow(b []byte, row mesh.Row) []byte {
	b = appendSealed(b, uint32(min(max(row.Age, 0), mesh.NeverHeard)/time.Microsecond), binary.BigEndian.AppendUint32)
	if row.Sealed != nil {
		return append(b, row.Sealed...)
	}
	return appendSealed(b, row, appendRowFields)
}

func appendRowFields(b []byte, row mesh.Row) []byte {
	for _, l := range row.Links {
		b = append(AppendBool(AppendBool(b, l.Up), l.Full), l.Width, byte(l.Inbound))
		b = AppendDuration(AppendDuration(b, l.RTT), l.Wait)
		b = AppendAmount(AppendAmount(AppendAmount(b, l.Loss), l.Capacity), l.Rate)
	}
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(row.Relays))), row.Relays...)
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(row.Hosts))), row.Hosts...)
	return appendWorkFields(b, row.Work)
}

// DecodeRow decodes one row.
func DecodeRow(body []byte, sites int) (mesh.Row, error) {
	r := NewReader(body)
	row := readRow(&r, sites)
	return row, r.Err()
}

func readRow(r *Reader, sites int) mesh.Row {
	age, _ := readSealed(r, (*Reader).U32)
	row, block := readSealed(r, func(r *Reader) mesh.Row { return readRowFields(r, sites) })
	row.Age, row.Sealed = time.Duration(age)*time.Microsecond, bytes.Clone(block)
	return row
}

func readRowFields(r *Reader, sites int) mesh.Row {
	var row mesh.Row
	row.Links = list(r, sites, func() mesh.Link {
		return mesh.Link{Up: r.Bool(), Full: r.Bool(), Width: r.U8(), Inbound: mesh.Mishaps(r.U8()), RTT: r.Duration(), Wait: r.Duration(),
			Loss: min(r.Amount(), 1), Capacity: r.Amount(), Rate: r.Amount()}
	})
	relays := int(r.U16())
	r.Require(relays <= mesh.MaxRelays)
	row.Relays = list(r, relays, r.U8)
	hosts := int(r.U16())
	r.Require(hosts <= mesh.MaxHosts/8)
	row.Hosts = list(r, hosts, r.U8)
	row.Work = readWorkFields(r, sites)
	return row
}

// AppendWork appends w, which has a backlog for every site.
func AppendWork(b []byte, w mesh.Work) []byte { return appendSealed(b, w, appendWorkFields) }

func appendWorkFields(b []byte, w mesh.Work) []byte {
	for _, to := range w.To {
		b = AppendAmount(AppendAmount(AppendAmount(b, to.Stream), to.Routed), to.Tree)
	}
	jobs := w.Jobs[:min(len(w.Jobs), maxJobs)]
	b = append(b, byte(len(jobs)))
	for _, j := range jobs {
		b = AppendAmount(AppendAmount(binary.BigEndian.AppendUint32(b, uint32(j.Sites)), j.Unassigned), j.Outstanding)
	}
	return appendDiagnoses(b, w.Diagnoses, len(w.To))
}

// DecodeWork decodes an endpoint's report.
func DecodeWork(body []byte, sites int) (mesh.Work, error) {
	r := NewReader(body)
	w, _ := readSealed(&r, func(r *Reader) mesh.Work { return readWorkFields(r, sites) })
	return w, r.Err()
}

func readWorkFields(r *Reader, sites int) mesh.Work {
	size := func() uint64 { return uint64(r.Amount()) }
	w := mesh.Work{To: list(r, sites, func() mesh.Backlog {
		return mesh.Backlog{Stream: size(), Routed: size(), Tree: size()}
	})}
	jobs := int(r.U8())
	r.Require(jobs <= maxJobs)
	w.Jobs = list(r, jobs, func() mesh.JobWork {
		return mesh.JobWork{Sites: readSiteSet(r, sites), Unassigned: size(), Outstanding: size()}
	})
	w.Diagnoses = readDiagnoses(r, sites)
	return w
}

func readSiteSet(r *Reader, sites int) mesh.SiteSet {
	set := r.U32()
	r.Require(set != 0 && uint64(set)>>sites == 0)
	return mesh.SiteSet(set)
}
