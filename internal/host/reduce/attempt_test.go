package reduce

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// party is one group's members and their siblings, on a network that shuffles and repeats their messages.
type party struct {
	now     time.Time
	rand    *rand.Rand
	members []*member
	hosts   []*member // siblings too, which have no attempts
	letters []letter
	spy     func(from, to mesh.Host, m *Message) // may be nil, and may alter the message
}

type letter struct {
	from mesh.Host
	*transport.Message
	sent bool
}

// member is a Sender and an Owner.
type member struct {
	*transport.Transport
	party   *party
	job     *Job
	attempt *Attempt
	faults  []Fault
}

func (m *member) Send(_ time.Time, msg *transport.Message) {
	m.party.letters = append(m.party.letters, letter{from: m.Self(), Message: msg})
}

func (m *member) Cancel(msg *transport.Message) {
	m.party.letters = slices.DeleteFunc(m.party.letters, func(l letter) bool { return l.Message == msg })
}

func (m *member) Failed(_ time.Time, f Fault)           { m.faults = append(m.faults, f) }
func (m *member) Worked(now time.Time)                  { m.attempt.Advance(now) }
func (*member) Sent(int)                                {}
func (*member) Arrived(time.Time, mesh.Site, int, bool) {}

func newParty(sites int, cfg Config, seed uint64) *party { return newPartyOf(sites, 1, nil, cfg, seed) }

func newPartyOf(sites, hostsEach int, weights []int, cfg Config, seed uint64) *party {
	p := &party{now: time.Unix(1, 0), rand: rand.New(rand.NewPCG(seed, 0))}
	hosts := make([][]mesh.Host, sites)
	for i := range sites * hostsEach {
		hosts[i/hostsEach] = append(hosts[i/hostsEach], mesh.Host{Site: mesh.Site(i / hostsEach), ID: uint16(i % hostsEach)})
	}
	cfg.SliceSize = 1 << 10
	for _, h := range slices.Concat(hosts...) {
		t := transport.New(transport.Config{Self: h, Hosts: slices.Repeat([]int{hostsEach}, sites), Relays: []uint8{0}, Credentials: badge.Of(h), Rand: p.rand}, p.now)
		m := &member{Transport: t, party: p}
		m.job = NewHost(m, t.Access, new(mesh.Numbering)).NewJob(1, cfg)
		m.job.SetMembers(mesh.NewPlacement(hosts, nil), weights)
		p.hosts = append(p.hosts, m)
		if h.ID == 0 {
			p.members = append(p.members, m)
		}
	}
	return p
}

// begin has each member sum integers that are its rank's bit, so that a result shows how often each was counted.
func (p *party) begin(view uint64, size func(rank int) int) (dsts, srcs [][]byte) {
	for rank, m := range p.members {
		src := slices.Repeat(binary.LittleEndian.AppendUint32(nil, 1<<(4*rank)), size(rank)/4)
		dsts, srcs = append(dsts, make([]byte, len(src))), append(srcs, src)
		m.attempt = m.job.Begin(p.now, view, 0, m)
		m.attempt.Add(Request{Spec: Spec{Kind: AllReduce, Type: tensor.I32, Size: len(src)}, Dst: dsts[rank], Src: NewInput(src), Done: func(time.Time) {}}).Start(p.now)
		m.attempt.Seal()
	}
	return dsts, srcs
}

// run delivers at most so many messages.
func (p *party) run(most int) {
	for range most {
		for _, m := range p.members {
			m.attempt.Advance(p.now)
		}
		for _, m := range p.hosts {
			m.job.host.RunTasks(p.now)
		}
		if len(p.letters) == 0 {
			return
		}
		i := p.rand.IntN(len(p.letters))
		l := p.letters[i]
		if !l.sent {
			p.letters[i].sent = true
			l.Owner.Sending(p.now)
		}
		to := p.hosts[slices.IndexFunc(p.hosts, func(m *member) bool { return m.Self() == l.To })]
		frame := wire.Alloc(len(l.Head) + len(l.Body))
		m, err := Decode(append(append(frame.B[:0], l.Head...), l.Body...))
		m.Frame = frame
		all, kept := []Message{m}, false
		if m.Kind == KindBatch {
			all, err = m.Unpack()
		}
		for _, m := range all {
			if err != nil || !to.job.Admit(p.now, l.from, &m) {
				panic("a member has sent a message that is not admitted")
			}
			if p.spy != nil {
				p.spy(l.from, l.To, &m)
			}
			deliver := to.job.Add
			if to.attempt != nil {
				deliver = to.attempt.Op(m.Name).Deliver
			}
			kept = deliver(p.now, m) == transport.Kept
		}
		if !kept {
			frame.Release()
		}
		if p.rand.IntN(3) > 0 {
			p.letters = slices.Delete(p.letters, i, i+1)
			l.Owner.Acked(p.now)
		}
	}
}

func (p *party) demandSums(t *testing.T, dsts [][]byte) {
	t.Helper()
	want := slices.Repeat(binary.LittleEndian.AppendUint32(nil, 0x11111111>>(32-4*len(dsts))), len(dsts[0])/4)
	first, _ := p.members[0].attempt.Done()
	for rank, m := range p.members {
		if digest, done := m.attempt.Done(); !done || digest != first || m.faults != nil || m.attempt.Busy() || !slices.Equal(dsts[rank], want) {
			t.Fatalf("rank %d: done %v, with %x and faults %v", rank, done, dsts[rank][:4], m.faults)
		}
	}
}

func large(int) int { return 200 << 10 }

func TestEachInputIsCountedOnceThoughMessagesAreShuffledAndRepeated(t *testing.T) {
	for seed := range uint64(30) {
		p := newParty(1+int(seed%5), Config{Schedule: Schedule(seed % 3), Reproducible: seed%2 == 0}, seed)
		dsts, _ := p.begin(1, large)
		p.run(1e6)
		p.demandSums(t, dsts)
	}
}

func TestAnAttemptThatHasStoppedLeavesNothingToTheNext(t *testing.T) {
	p := newParty(4, Config{Schedule: Ring}, 1)
	old, _ := p.begin(1, large)
	p.run(900)
	for rank, m := range p.members {
		m.attempt.Stop()
		clear(old[rank])
	}
	if len(p.letters) > 0 {
		t.Fatalf("%d messages are still sent", len(p.letters))
	}
	dsts, _ := p.begin(2, large)
	p.run(1e6)
	p.demandSums(t, dsts)
	if slices.Max(slices.Concat(old...)) != 0 {
		t.Error("it has written to the buffers that it gave back")
	}
}

// A step that has aborted may still wait to be told why, while its job has moved on.
func TestAnAttemptDoesNotOutliveItsMembers(t *testing.T) {
	p := newParty(4, Config{Schedule: Ring}, 1)
	p.begin(1, large)
	m := p.members[0]
	m.job.SetMembers(mesh.NewPlacement([][]mesh.Host{{{Site: 0}}}, nil), nil)
	m.attempt.Add(Request{Spec: Spec{Kind: Barrier}, Src: NewInput(nil), Done: func(time.Time) { t.Error("it has a result") }}).Start(p.now)
	m.job.host.RunTasks(p.now)
	if slices.ContainsFunc(p.letters, func(l letter) bool { return l.from == m.Self() }) {
		t.Error("it still sends")
	}
}

func TestMembersThatDisagreeBlameTheSameSite(t *testing.T) {
	p := newParty(2, Config{}, 1)
	p.begin(1, func(rank int) int { return 64 << rank })
	p.run(1e6)
	for rank, m := range p.members {
		if _, done := m.attempt.Done(); done || len(m.faults) == 0 || m.faults[0].Site != 1 || !m.faults[0].Mismatch {
			t.Errorf("rank %d: done %v, with faults %v", rank, done, m.faults)
		}
	}
}

func TestAnInputThatChangesNeverLeaves(t *testing.T) {
	p := newParty(3, Config{Schedule: Ring}, 1)
	_, srcs := p.begin(1, large)
	p.run(1)
	srcs[1][0]++
	p.run(1e6)
	if m := p.members[1]; !m.attempt.Spoilt() || m.faults[0].Mismatch || !strings.Contains(m.faults[0].Detail, errInputChanged.Error()) {
		t.Errorf("its faults are %v", m.faults)
	}
	for rank, m := range p.members {
		if _, done := m.attempt.Done(); done {
			t.Errorf("rank %d is done", rank)
		}
	}
}
