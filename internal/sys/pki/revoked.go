package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// revoked is all that a node has ever seen revoked, in its own file or from its peers. It only grows, so no
// list, whatever its number, takes a revocation back. Only the authority can sign, so the node keeps the lists themselves to pass on.
type revoked struct {
	mu     sync.Mutex     // a leaf
	own    *Revocations   // the node's file
	lists  []*Revocations // usually one: none covers another
	keys   map[string]bool
	digest string
	guards map[*guard]bool
	news   chan struct{} // nil unless somebody waits
}

// guard ends a connection when its peer is revoked.
type guard struct {
	peer *x509.Certificate
	end  func()
}

// add takes in a list, and reports whether it revoked anything new.
func (r *revoked) add(next *Revocations) bool {
	r.mu.Lock()
	known := len(r.keys)
	if r.keys == nil {
		r.keys = map[string]bool{}
	}
	maps.Copy(r.keys, next.keys)
	grew := len(r.keys) > known
	var doomed []*guard
	if grew {
		r.lists = append(slices.DeleteFunc(r.lists, next.covers), next)
		hash := sha256.Sum256([]byte(strings.Join(slices.Sorted(maps.Keys(r.keys)), " ")))
		r.digest = fmt.Sprintf("%x", hash[:16])
		doomed = slices.DeleteFunc(slices.Collect(maps.Keys(r.guards)), func(g *guard) bool { return !next.Has(g.peer) })
		if r.news != nil {
			close(r.news)
			r.news = nil
		}
	}
	r.mu.Unlock()
	for _, g := range doomed {
		g.end()
	}
	return grew
}

func (r *revoked) check(cert *x509.Certificate) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.own == nil:
		return errors.New("no list of revocations is loaded")
	case slices.ContainsFunc(r.lists, func(list *Revocations) bool { return list.Has(cert) }):
		return fmt.Errorf("%s: %w", cert.Subject.CommonName, ErrRevoked)
	}
	return nil
}

// SetRevocations takes in the node's own list. What was revoked before stays so. It is an error if the list is only an older one,
// or if any in the file is damaged, though the others count.
func (c *Credentials) SetRevocations(data []byte) error {
	lists, err := parseAllRevocations(data, c.authority)
	if err != nil {
		for _, list := range lists {
			c.revoked.add(list)
		}
		return err
	}
	r, next, grew := &c.revoked, lists[0], false
	for _, list := range lists {
		grew = r.add(list) || grew
		if len(list.keys) > len(next.keys) {
			next = list
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !grew && r.own != nil && !next.covers(r.own) {
		return fmt.Errorf("version %v is older than version %v, which is in force", next.list.Number, r.own.list.Number)
	}
	r.own = next
	return nil
}

// OwnListLacks reports whether more is revoked than the node's own list says.
func (c *Credentials) OwnListLacks() bool {
	r := &c.revoked
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.own != nil && len(r.own.keys) < len(r.keys)
}

// RevocationsDigest is the same at two nodes if they refuse the same keys.
func (c *Credentials) RevocationsDigest() string {
	c.revoked.mu.Lock()
	defer c.revoked.mu.Unlock()
	return c.revoked.digest
}

// NextRevocation returns a channel that is closed once the node refuses a key that it does not refuse now.
func (c *Credentials) NextRevocation() <-chan struct{} {
	r := &c.revoked
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.news == nil {
		r.news = make(chan struct{})
	}
	return r.news
}

// AllRevocations returns, for a peer's LearnRevocations, signed lists that hold every key that the node refuses.
func (c *Credentials) AllRevocations() (all []byte) {
	c.revoked.mu.Lock()
	defer c.revoked.mu.Unlock()
	for _, list := range c.revoked.lists {
		all = append(all, list.PEM()...)
	}
	return all
}

// LearnRevocations takes in a peer's lists, but for any that is damaged or that the authority has not signed.
func (c *Credentials) LearnRevocations(all []byte) error {
	lists, err := parseAllRevocations(all, c.authority)
	for _, list := range lists {
		c.revoked.add(list)
	}
	if err != nil && len(bytes.TrimSpace(all)) > 0 {
		return fmt.Errorf("its list of revocations: %w", err)
	}
	return nil
}

// Guard is Check for as long as a connection lasts. Unless it fails at once, it
// calls end, which must not block, as soon as the peer is revoked, until release is called.
func (c *Credentials) Guard(state tls.ConnectionState, end func()) (release func(), err error) {
	if len(state.PeerCertificates) == 0 {
		return nil, errNoCertificate
	}
	r, g := &c.revoked, &guard{state.PeerCertificates[0], end}
	r.mu.Lock()
	if r.guards == nil {
		r.guards = map[*guard]bool{}
	}
	r.guards[g] = true
	r.mu.Unlock()
	release = func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.guards, g)
	}
	if err := r.check(g.peer); err != nil {
		release()
		return nil, err
	}
	return release, nil
}
