package elastic

import (
	"math"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/custody"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// notice is the one message of an elastic job: an address, then news. It is encoded as a message is.
type notice struct {
	address
	news
}

// address holds what differs between recipients, or is not worth a notice when it changes.
type address struct {
	kind                  uint8
	settings, incarnation uint64
	echo                  uint64 // the recipient's incarnation
	generation, sequence  uint64
	place                 int      // the sender's, among its site's hosts
	replaces              []uint16 // the hosts of its site that it was told are dead
	asks                  bool     // it wants an answer from whoever gets it, and no contact
	answer                bool
	contests              bool // it is only for a process that has the same place
	vacant                bool // an answer from a host that has no such job, or has closed it
	fenced                bool // an answer to a host whose place has been given to its spare
	leaving               bool
	suspect               commit.Fault // to a host: whom the job waits for; to a delegate: which host of this site

	// A notice that has read the recipient's token was written after all that the token stands for: see post.token.
	token, read uint32
	claim
}

// claim is a process's right to its place, and its job's right to its name.
type claim struct {
	seated      uint64 // the round of its last seat; zero if it has had none
	established bool   // it has a seat, among members that are enough to decide
	age         uint64 // of its founding, in milliseconds
	succeeds    uint64 // the seat of its site whose delegate it has called in vain or found dismissed, if any
}

// news is the sender's state. Between delegates, it speaks for the whole site.
type news struct {
	failure      commit.Failure
	record       record
	standing     standing
	stepState    commit.StepState // in the record's round
	wounds       wounds
	spare, trial mesh.SiteSet // as trial.spare and trial.called
	roots        mesh.SiteSet // that its step waits for: see grace.go
	commit.ViewNews
	whole *panel.View `wire:"-"` // see AppendView

	// From a delegate to its hosts only.
	team     uint64 // the id of the seat that its processes have, or would have
	replayed progress
	spoilt   bool // see siteNews

	// Between delegates only.
	outrun   bool         // it is catching up, and needs the members to pause; from a plain host: pieces are coming
	offer    Seat         // the one that it asks for, once all its hosts are there
	word     naming.Word  // as a founder
	listed   mesh.SiteSet // the sites that it would found it with
	heads    []mesh.Host  `most:"32"` // whom it would ask at those sites
	stage    commit.Stage
	unheard  mesh.SiteSet // the members that have used up its patience
	quiet    mesh.SiteSet // and those that have begun to, while a step is open
	unwanted mesh.SiteSet // those that it would leave out
	prepared bool         // the panel has promised it
	acceptor commit.Acceptor[ruling]
	hasVoted bool // in this round, even if a host has restarted since

	keepsPlace bool // as in Config

	// See reports.go.
	serves  bool
	report  siteReport // between delegates
	sources []hostList `most:"32"` // from a delegate to its hosts

	groups uint64 // as in Member

	orphaned  bool // from a delegate: see revival.go
	abdicated bool // likewise
}

// decodeNotice parses a notice. The result does not refer to b.
func decodeNotice(b []byte) (*notice, error) {
	r := wire.NewReader(b)
	n := &notice{wire.Read[address](&r), wire.Read[news](&r)}
	n.whole = commit.ReadView(&r, n.Stamp)
	inRange := max(n.sequence, n.standing.wants, n.standing.holds, n.replayed.holds) <= commit.MaxCounter &&
		n.place < mesh.MaxHosts && len(n.replaces) <= mesh.MaxHosts && n.standing.health <= resigned
	inRange = inRange && !slices.ContainsFunc(n.replaces, func(id uint16) bool { return id >= mesh.MaxHosts })
	inRange = inRange && !slices.ContainsFunc(n.heads, impossibleHost) && n.age <= math.MaxInt64/uint64(time.Millisecond)
	inRange = inRange && len(n.report.words) == len(n.report.hosts) && !slices.ContainsFunc(n.sources, func(l hostList) bool { return len(l) == 0 })
	if r.Err() != nil || n.kind != commit.KindNotice || n.incarnation == 0 || !inRange || !n.possible() {
		return nil, commit.ErrMalformed
	}
	return n, nil
}

// Disown returns the answer of a host that has no such elastic job, or nil if the message calls for none.
// It lets a founder go ahead, and tells members that a seat's process has ended.
func Disown(msg []byte) []byte {
	n, err := decodeNotice(msg)
	if err != nil || !n.minds() {
		return nil
	}
	a := address{kind: commit.KindNotice, incarnation: 1, answer: true, vacant: true, read: n.token}
	return commit.AppendView(wire.Append(wire.Append(nil, a), news{}), nil)
}

// Glance is a fixed job's Config.OtherKind.
func Glance(msg []byte) (commit.Glimpse, bool) {
	n, err := decodeNotice(msg)
	if err != nil {
		return commit.Glimpse{}, false
	}
	return commit.Glimpse{ToNeighbour: !n.asks && !n.answer, Begun: n.record.exists(), Answer: Disown(msg)}, true
}

// minds reports whether the sender would act on hearing that the recipient is not in its job.
func (n *notice) minds() bool { return !n.answer && (n.asks || (n.place == 0 && n.record.exists())) }

// possible reports whether the record, its view and the acceptor go together.
func (n *news) possible() bool {
	return n.acceptor.Accepted <= n.acceptor.Promised && n.acceptor.Value.kept <= commit.MaxCounter &&
		n.record.exists() == (n.Stamp.View != 0 && n.Run != panel.RunID{}) && (n.whole == nil || n.whole.Sites() == n.record.sites())
}

// wholeFor returns the view, if a host that last said this needs it.
func (n *news) wholeFor(last *notice) *panel.View {
	if last == nil || last.Lacks(&n.ViewNews) {
		return n.whole
	}
	return nil
}

// Valid implements wire.Limited.
func (r *record) Valid() bool {
	if !r.exists() {
		return reflect.ValueOf(r).Elem().IsZero()
	}
	for i, s := range r.seats {
		if s.id == 0 || (i > 0 && s.Site() <= r.seats[i-1].Site()) {
			return false
		}
	}
	return r.round != 0 && max(r.round, r.view, r.reruns, r.kept) <= commit.MaxCounter && !slices.ContainsFunc(r.delegates, impossibleHost)
}

func impossibleHost(h mesh.Host) bool { return h.Site >= mesh.MaxSites || h.ID >= mesh.MaxHosts }

// Valid implements wire.Limited.
func (e exit) Valid() bool {
	return len(e.hosts) > 0 && max(e.commits, e.round, e.step) <= commit.MaxCounter
}

// Valid implements wire.Limited.
func (s *Seat) Valid() bool {
	if s.id == 0 {
		return reflect.ValueOf(s).Elem().IsZero()
	}
	return len(s.Hosts) > 0 && s.listed < mesh.MaxHosts && s.Weight > 0 && s.Weight <= math.MaxUint16 && max(s.round, s.step) <= commit.MaxCounter
}

// hostList is some of one site's hosts. They travel as runs of numbers, since a site's are mostly one run. It is never modified.
type hostList []mesh.Host

// Append implements wire.Custom.
func (l *hostList) Append(b []byte) []byte {
	b = wire.AppendNumbers(b, uint64(len(*l)))
	if len(*l) > 0 {
		b = append(b, byte((*l)[0].Site))
	}
	for rest := *l; len(rest) > 0; {
		run := 1
		for run < len(rest) && rest[run].ID == rest[run-1].ID+1 {
			run++
		}
		b, rest = wire.AppendNumbers(b, uint64(rest[0].ID), uint64(run)), rest[run:]
	}
	return b
}

// everyHost has each site's possible hosts. A list that is one run is a part of that, so reading it costs the same at any length.
var everyHost = func() (sites [mesh.MaxSites]func() hostList) {
	for site := range sites {
		sites[site] = sync.OnceValue(func() (hosts hostList) {
			for id := range uint16(mesh.MaxHosts) {
				hosts = append(hosts, mesh.Host{Site: mesh.Site(site), ID: id})
			}
			return hosts
		})
	}
	return sites
}()

// Read implements wire.Custom.
func (l *hostList) Read(r *wire.Reader) {
	left := r.Number(mesh.MaxHosts)
	if left == 0 {
		return
	}
	for site := mesh.Site(r.Number(mesh.MaxSites - 1)); left > 0 && r.Err() == nil; {
		first := r.Number(mesh.MaxHosts - 1)
		run := r.Number(min(left, mesh.MaxHosts-first))
		r.Require(run != 0)
		if hosts := everyHost[site]()[first : first+run : first+run]; *l == nil {
			*l = hosts
		} else {
			*l = append(*l, hosts...)
		}
		left -= run
	}
}

// siteReport is a site's row of a custody.Table, after the commits in its notice's record.
type siteReport struct {
	hosts hostList
	words wordList
}

// wordList travels as runs too.
type wordList []custody.Word

// Append implements wire.Custom.
func (l *wordList) Append(b []byte) []byte {
	b = wire.AppendNumbers(b, uint64(len(*l)))
	for rest := *l; len(rest) > 0; {
		run := 1
		for run < len(rest) && rest[run] == rest[0] {
			run++
		}
		b, rest = wire.AppendNumbers(b, uint64(rest[0]), uint64(run)), rest[run:]
	}
	return b
}

// Read implements wire.Custom.
func (l *wordList) Read(r *wire.Reader) {
	for left := r.Number(mesh.MaxHosts); left > 0 && r.Err() == nil; {
		word, run := custody.Word(r.Number(uint64(custody.Holds))), r.Number(left)
		r.Require(run != 0)
		*l, left = append(*l, slices.Repeat(wordList{word}, int(run))...), left-run
	}
}
