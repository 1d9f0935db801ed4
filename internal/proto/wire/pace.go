package wire

import "github.com/braid-net/braid/internal/proto/mesh"

// Report is what a relay tells its lead.
type Report struct {
	Row   mesh.Row        // of its own lanes, and the work of the clients whose home it is
	Lanes []mesh.Feedback // by far site
}

// AppendReport appends r.
func AppendReport(b []byte, r Report) []byte {
	return appendSealed(AppendRow(b, r.Row), Newest, r.Lanes, func(b []byte, lanes []mesh.Feedback) []byte {
		b = append(b, byte(len(lanes)))
		for _, lane := range lanes {
			b = append(AppendAmount(AppendU64s(b, uint64(lane.Through)), lane.Payload), byte(len(lane.Slots)))
			for _, s := range lane.Slots {
				b = AppendAmount(AppendAmount(AppendU64s(b, uint64(s.Number)), s.Sent), s.Lost)
				b = AppendDuration(AppendDuration(AppendBool(b, s.Timed), s.Queue), s.Early)
			}
		}
		return b
	})
}

// DecodeReport decodes a report, padded to at least the given number of sites.
func DecodeReport(body []byte, sites int) (Report, error) {
	r := NewReader(body)
	row := readRow(&r)
	lanes, _ := readSealed(&r, func(r *Reader) []mesh.Feedback {
		return list(r, r.width(), func() mesh.Feedback { return readFeedback(r) })
	})
	row = row.Padded(max(sites, len(lanes)))
	return Report{row, mesh.Pad(lanes, row.Width())}, r.Err()
}

func readFeedback(r *Reader) mesh.Feedback {
	lane := mesh.Feedback{Through: int64(r.U64()), Payload: min(r.Amount(), 1)}
	lane.Slots = list(r, int(r.U8()), func() mesh.Slot {
		return mesh.Slot{Number: int64(r.U64()), Sent: r.Amount(), Lost: r.Amount(), Timed: r.Bool(), Queue: r.Duration(), Early: r.Duration()}
	})
	return lane
}

const paceSize = 37

func appendPace(b []byte, p mesh.Pace) []byte {
	b = AppendAmount(AppendAmount(AppendAmount(AppendAmount(b, p.Rate), p.Capacity), p.Batch), p.Loss)
	b = AppendBool(AppendBool(AppendDuration(b, p.Jitter), p.Shared), p.Pulsing)
	b = AppendDuration(AppendDuration(AppendU64s(b, uint64(p.Probe.Slot)), p.Probe.LeadIn), p.Probe.Length)
	return append(AppendAmount(b, p.Probe.Rate), byte(p.Way))
}

func readPace(r *Reader) mesh.Pace {
	return mesh.Pace{Rate: r.Amount(), Capacity: r.Amount(), Batch: r.Amount(), Loss: min(r.Amount(), 1),
		Jitter: r.Duration(), Shared: r.Bool(), Pulsing: r.Bool(),
		Probe: mesh.Probe{Slot: int64(r.U64()), LeadIn: r.Duration(), Length: r.Duration(), Rate: r.Amount()}, Way: mesh.Way(r.U8())}
}
