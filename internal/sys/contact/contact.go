// Package contact remembers how a node's attempts to reach its peers have gone.
// It logs those that keep failing, and diagnoses cluster files that disagree, certificates that run out, clocks that are wrong,
// names that do not resolve and the system's limits.
package contact

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/limit"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

const (
	// Period is how often a node should call Raise.
	Period = time.Second
	// graceTime is how long attempts may fail unremarked: nodes start, and read a new file, at different times.
	graceTime = 2 * time.Second
	// failureLife outlasts the longest wait between two attempts.
	failureLife = 3 * time.Second
	// rolloutTime is how long a new cluster file may take to reach a node before it is named.
	rolloutTime = 5 * time.Second
)

// Book is one node's record. Goroutines may share it.
type Book struct {
	node *config.Node
	log  *slog.Logger

	mu          sync.Mutex // a leaf
	peers       map[pki.Identity]*record
	noticed     mesh.Findings
	behindSince time.Time
}

// record is the latest run of attempts with one peer that all ended alike.
type record struct {
	err         error // nil if they succeeded
	since, last time.Time
	logged      bool
}

// NewBook returns an empty book.
func NewBook(node *config.Node, log *slog.Logger) *Book {
	return &Book{node: node, log: log, peers: map[pki.Identity]*record{}}
}

// Note records how a handshake ended, whichever end began it.
func (b *Book) Note(now time.Time, peer pki.Identity, err error) {
	limit.Note(limit.Behind(err))
	wasLogged, mustLog := b.update(now, peer, err)
	switch {
	case mustLog:
		b.log.Warn("cannot connect with a peer; still trying", "peer", peer.String(), "error", err, "fix", secure.Remedy(err))
	case wasLogged && err == nil:
		b.log.Info("connected with a peer again", "peer", peer.String())
	}
}

func (b *Book) update(now time.Time, peer pki.Identity, err error) (wasLogged, mustLog bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.peers[peer]
	wasLogged = r != nil && r.logged
	if r == nil || (r.err == nil) != (err == nil) || needsOperator(r.err) != needsOperator(err) {
		r = &record{since: now}
		b.peers[peer] = r
	}
	r.err, r.last = err, now
	mustLog = err != nil && !r.logged && (needsOperator(err) || now.Sub(r.since) >= graceTime)
	r.logged = r.logged || mustLog
	return wasLogged, mustLog
}

// needsOperator reports whether waiting cannot cure an error.
func needsOperator(err error) bool {
	_, version := errors.AsType[*secure.VersionError](err)
	file, _ := errors.AsType[*secure.FileError](err)
	return version || (file != nil && file.Contradiction)
}

// Notice makes a diagnosis stand for a while, for a goroutine that has no other way to the node's findings.
func (b *Book) Notice(now time.Time, life time.Duration, d mesh.Diagnosis) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.noticed.RaiseUntil(now, now.Add(life), d)
}

// Raise raises all that the book has to say. newest is the highest revision of the cluster file that any node reports.
func (b *Book) Raise(now time.Time, findings *mesh.Findings, newest uint32) {
	for _, d := range b.Diagnoses(now) {
		findings.Raise(now, d)
	}
	if d, due := b.expiry(now, b.node.Credentials.Expiry()); due {
		findings.Raise(now, d)
	}
	self, ours := b.Subject(b.node.Identity), b.node.Latest().Revision
	if met := limit.Lately(now); met != "" {
		findings.Raise(now, mesh.Diagnosis{Code: diagnosis.SystemLimit, Subject: self, Detail: "has met " + met})
	}
	if slowings := limit.Slowings(now); len(slowings) > 0 {
		findings.Raise(now, mesh.Diagnosis{Code: diagnosis.KernelSlow, Subject: self, Detail: slowings[0].String()})
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if newest <= ours || b.behindSince.IsZero() {
		b.behindSince = now
	}
	if why := b.node.Unusable(); why != "" {
		findings.Raise(now, mesh.Diagnosis{Code: diagnosis.FileIgnored, Subject: self, Detail: "ignores its new cluster file: " + why})
	} else if now.Sub(b.behindSince) >= rolloutTime {
		findings.Raise(now, mesh.Diagnosis{Code: diagnosis.FileOld, Subject: self,
			Detail: fmt.Sprintf("has revision %d of the cluster file, and others have %d", ours, newest)})
	}
}

// expiry diagnoses a certificate that ends soon. Its subject is the whole site: certificates
// are issued together, and one for each node would crowd every other diagnosis out of the row.
func (b *Book) expiry(now, end time.Time) (d mesh.Diagnosis, due bool) {
	d = mesh.Diagnosis{Code: diagnosis.CertificateExpiring, Subject: mesh.Subject{Site: b.Subject(b.node.Identity).Site},
		Detail: fmt.Sprintf("has certificates that expire soon, that of %v on %s", b.node.Identity, end.Format(time.DateOnly))}
	if now.After(end) {
		d.Code = diagnosis.CertificateExpired
		d.Detail = fmt.Sprintf("has certificates that have expired, that of %v on %s, and by its clock today is %s", b.node.Identity, end.Format(time.DateOnly), now.Format(time.DateOnly))
	}
	return d, !end.IsZero() && end.Sub(now) < config.ExpiryWarning
}

// Diagnoses returns what the node's connections have shown.
func (b *Book) Diagnoses(now time.Time) []mesh.Diagnosis {
	b.mu.Lock()
	defer b.mu.Unlock()
	var disputes []*secure.FileError
	list, agreeing := b.noticed.Standing(now), 0
	byName := func(a, b pki.Identity) int { return strings.Compare(a.String(), b.String()) }
	for _, peer := range slices.SortedFunc(maps.Keys(b.peers), byName) {
		r := b.peers[peer]
		file, _ := errors.AsType[*secure.FileError](r.err)
		clock, _ := errors.AsType[*pki.ClockError](r.err)
		name, _ := errors.AsType[*net.DNSError](r.err)
		switch {
		case r.err == nil:
			agreeing++
		case name != nil && now.Sub(r.last) < failureLife+secure.HandshakeTime && (name.IsTimeout || r.last.Sub(r.since) >= graceTime):
			list = mesh.MergeDiagnoses(list, []mesh.Diagnosis{{Code: diagnosis.NameUnresolved, Subject: b.Subject(peer),
				Detail: fmt.Sprintf("has a name that %v cannot resolve (%v)", b.node.Identity, name)}})
		case clock != nil && now.Sub(r.last) < failureLife:
			list = mesh.MergeDiagnoses(list, []mesh.Diagnosis{{Code: diagnosis.ClockBehind, Subject: b.Subject(b.node.Identity),
				Detail: fmt.Sprintf("has a clock at least %.1f hours behind, by which the certificate of %v is not valid yet", clock.Behind.Hours(), peer)}})
		case file != nil && now.Sub(r.last) < failureLife && (file.Contradiction || r.last.Sub(r.since) >= graceTime):
			disputes = append(disputes, file)
		}
	}
	outnumbered := len(disputes) > max(agreeing, 1)
	for _, dispute := range disputes {
		list = mesh.MergeDiagnoses(list, b.blame(dispute, outnumbered))
	}
	return list
}

// blame finds the odd one out. Neither end can know which file is right, so that
// is this node only if most of its peers dispute its file, or theirs is newer.
func (b *Book) blame(e *secure.FileError, outnumbered bool) []mesh.Diagnosis {
	const format = "is refused by %v, since in its cluster file %s"
	self := b.node.Identity
	odd, other, amiss := e.Peer, self, e.InTheirs
	switch {
	case e.Contradiction && outnumbered:
		odd, other, amiss = self, e.Peer, e.InOurs
	case e.Contradiction && b.node.Latest().Has(e.Peer):
	case e.Contradiction, e.InTheirs == "":
		return nil // the one that was turned away speaks, or is rightly gone
	case e.Theirs > e.Ours || (e.Theirs == e.Ours && outnumbered):
		return []mesh.Diagnosis{{Code: diagnosis.FileDiffers, Subject: b.Subject(self),
			Detail: fmt.Sprintf("is not in the cluster file of %v (revision %d), which refuses it", e.Peer, e.Theirs)}}
	}
	return []mesh.Diagnosis{{Code: diagnosis.FileDiffers, Subject: b.Subject(odd), Detail: fmt.Sprintf(format, other, amiss)}}
}

var roles = map[pki.Role]mesh.Role{pki.Relay: mesh.RelayRole, pki.Host: mesh.HostRole, pki.Controller: mesh.ControllerRole, pki.Operator: mesh.OperatorRole}

// Subject names a node of the cluster.
func (b *Book) Subject(id pki.Identity) mesh.Subject {
	site, _ := b.node.Latest().SiteID(id.Site)
	return mesh.Subject{Role: roles[id.Role], Site: site, ID: uint16(id.ID)}
}
