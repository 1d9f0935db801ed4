package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"
)

const (
	// DefaultLifetime is how long a node's certificate lasts: longer than a
	// training run, so that renewal can wait for a quiet moment.
	DefaultLifetime = 365 * 24 * time.Hour
	// authorityLifetime is long because a new authority means restarting every node.
	authorityLifetime = 20 * DefaultLifetime
	// backdate lets a node whose clock is behind accept a new certificate.
	backdate = time.Hour
	// mostBans is how many a certificate can name while three still fit a frame, beside a run's record.
	mostBans = 400
)

// Authority signs certificates and revocations. Goroutines may share it.
type Authority struct {
	cert *x509.Certificate
	key  ed25519.PrivateKey
}

// NewAuthority makes a cluster's authority around a key from NewKey.
func NewAuthority(cluster string, keyPEM []byte, now time.Time) (*Authority, error) {
	key, err := parseKey(keyPEM)
	if err != nil {
		return nil, fmt.Errorf("authority's key: %w", err)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "braid authority " + cluster},
		NotBefore:             now.Add(-backdate),
		NotAfter:              now.Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("sign authority's certificate: %w", err)
	}
	return ParseAuthority(encode(certificateBlock, der), keyPEM)
}

// ParseAuthority reads an authority's certificate and key.
func ParseAuthority(certPEM, keyPEM []byte) (*Authority, error) {
	cert, err := parseCertificate(certPEM)
	if err != nil {
		return nil, fmt.Errorf("authority's certificate: %w", err)
	}
	key, err := parseKey(keyPEM)
	if err != nil {
		return nil, fmt.Errorf("authority's key: %w", err)
	}
	if !cert.IsCA || !holdsKey(cert, key) {
		return nil, errors.New("certificate and key are not those of one authority")
	}
	return &Authority{cert, key}, nil
}

// Certificate returns the authority's own certificate in PEM form.
func (a *Authority) Certificate() []byte { return encode(certificateBlock, a.cert.Raw) }

// Issue returns a certificate, in PEM form, that names the key's holder as id.
func (a *Authority) Issue(id Identity, keyPEM []byte, now time.Time, lifetime time.Duration) ([]byte, error) {
	return a.IssueAfter(new(Revocations), id, keyPEM, now, lifetime)
}

// IssueAfter is Issue for a node that may have been banned. The certificate names the list's bans on it, and so is not under them.
func (a *Authority) IssueAfter(list *Revocations, id Identity, keyPEM []byte, now time.Time, lifetime time.Duration) ([]byte, error) {
	if err := id.Validate(); err != nil {
		return nil, err
	}
	if lifetime <= 0 || now.Add(lifetime).After(a.cert.NotAfter) {
		return nil, fmt.Errorf("lifetime must be positive and end before the authority does, on %s", a.cert.NotAfter.Format(time.DateOnly))
	}
	key, err := parseKey(keyPEM)
	if err != nil {
		return nil, fmt.Errorf("key of %s: %w", id, err)
	}
	bans := list.bans[nameHash(id.String())]
	if len(bans) > mostBans {
		return nil, fmt.Errorf("%s has been revoked over %d times; give the node another number, or the cluster a new authority", id, mostBans)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: id.String(), OrganizationalUnit: bans},
		NotBefore:             now.Add(-backdate),
		NotAfter:              now.Add(lifetime),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	template.SerialNumber = serialFor(key)
	template.URIs = append(template.URIs, id.uri())
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key.Public(), a.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate of %s: %w", id, err)
	}
	return encode(certificateBlock, der), nil
}

// A serial number is a hash of the certificate's key, and then randomBytes. So revoking one
// certificate ends all of that key, even those that an authority has forgotten by being restored from a backup.
const hashBytes, randomBytes = 11, 8

func serialFor(key ed25519.PrivateKey) *big.Int {
	serial := sha256.Sum256(key.Public().(ed25519.PublicKey))
	rand.Read(serial[hashBytes:])
	return new(big.Int).SetBytes(serial[:hashBytes+randomBytes])
}

func keyOf(serial *big.Int) string { return new(big.Int).Rsh(serial, 8*randomBytes).String() }

// A ban revokes a node by name, with keys that the authority may have forgotten. It is an entry whose serial number is longer
// than any certificate's: a random key, and then a hash of the name. It holds for every certificate of that name that does not
// give that key as a unit of its subject. So no clock says which certificates came before it.
const banBytes = 1 + hashBytes + randomBytes

func nameHash(name string) uint64 {
	hash := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(hash[:])
}

func newBan(id Identity) *big.Int {
	key := make([]byte, banBytes-randomBytes)
	rand.Read(key)
	key[0] = 1
	return new(big.Int).SetBytes(binary.BigEndian.AppendUint64(key, nameHash(id.String())))
}

// Signed reports whether the authority issued cert.
func (a *Authority) Signed(cert *x509.Certificate) bool {
	return cert.CheckSignatureFrom(a.cert) == nil
}

// IssuedTo reads a certificate, and checks that the authority gave it to id, at whatever time.
func (a *Authority) IssuedTo(id Identity, certPEM []byte) (*x509.Certificate, error) {
	cert, err := parseCertificate(certPEM)
	if err != nil {
		return nil, err
	}
	if holder, err := IdentityOf(cert); err != nil || holder != id || !a.Signed(cert) {
		return nil, fmt.Errorf("this cluster's authority did not issue it to %s", id)
	}
	return cert, nil
}

// Revocations is a signed list of certificates whose keys no node may accept. It is never modified.
type Revocations struct {
	list *x509.RevocationList
	keys map[string]bool
	bans map[uint64][]string // their keys, by nameHash
}

// ParseRevocations reads a list and checks that the authority signed it.
func (a *Authority) ParseRevocations(data []byte) (*Revocations, error) {
	lists, err := parseAllRevocations(data, a.cert)
	if err != nil {
		return nil, err
	}
	all := lists[0]
	for _, list := range lists[1:] {
		all, err = a.Merge(all, list, time.Now())
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

const revocationsBegin, revocationsEnd = "-----BEGIN " + revocationsBlock, "-----END " + revocationsBlock

// parseAllRevocations reads one list or more, as when a new one has been appended to the old. With an error it still returns every sound one.
func parseAllRevocations(data []byte, authority *x509.Certificate) (lists []*Revocations, flaw error) {
	// Cut apart first, since pem.Decode passes over a damaged block.
	blocks := strings.Split(string(data), revocationsBegin)
	flaw = checkNotes(blocks[0])
	for _, block := range blocks[1:] {
		der, notes, err := decode(revocationsBlock, []byte(revocationsBegin+block))
		var list *Revocations
		if err == nil {
			list, err = parseRevocations(der, authority)
		}
		if err == nil {
			lists = append(lists, list)
		}
		flaw = cmp.Or(flaw, err, checkNotes(string(notes)))
	}
	if len(blocks) == 1 {
		return nil, fmt.Errorf("no %s block in PEM form", revocationsBlock)
	}
	return lists, flaw
}

// checkNotes refuses text beside a list if it is what is left of another: zeros, a last line, or the start of a first. A line of dashes is a note.
func checkNotes(text string) error {
	for line := range strings.Lines(text) {
		trimmed := strings.TrimRight(line, "\r\n")
		cut := strings.HasPrefix(revocationsBegin, trimmed) && (trimmed == line || strings.Trim(trimmed, "-") != "")
		if cut || strings.Contains(line, "\x00") || strings.Contains(line, revocationsEnd) {
			return errors.New("one of its lists is damaged or cut short")
		}
	}
	return nil
}

func parseRevocations(der []byte, authority *x509.Certificate) (*Revocations, error) {
	list, err := x509.ParseRevocationList(der)
	if err != nil {
		return nil, err
	}
	if err := list.CheckSignatureFrom(authority); err != nil {
		return nil, fmt.Errorf("not signed by this cluster's authority: %w", err)
	}
	if list.Number == nil {
		return nil, errors.New("list has no version number")
	}
	r := &Revocations{list, map[string]bool{}, map[uint64][]string{}}
	for _, entry := range list.RevokedCertificateEntries {
		key, serial := keyOf(entry.SerialNumber), entry.SerialNumber.Bytes()
		r.keys[key] = true
		if len(serial) == banBytes {
			name := binary.BigEndian.Uint64(serial[banBytes-randomBytes:])
			r.bans[name] = append(r.bans[name], key)
		}
	}
	return r, nil
}

// Revoke returns the version after last, with certs and bans on some nodes added. A nil last starts
// a new list.
func (a *Authority) Revoke(last *Revocations, certs []*x509.Certificate, now time.Time, banned ...Identity) (*Revocations, error) {
	// The list never goes stale: a cluster must not stop for want of a fresh one.
	next := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: now, NextUpdate: a.cert.NotAfter}
	if last != nil {
		next.Number.Add(next.Number, last.list.Number)
		next.RevokedCertificateEntries = slices.Clone(last.list.RevokedCertificateEntries)
	}
	for _, cert := range certs {
		if last == nil || !last.keys[keyOf(cert.SerialNumber)] {
			next.RevokedCertificateEntries = append(next.RevokedCertificateEntries,
				x509.RevocationListEntry{SerialNumber: cert.SerialNumber, RevocationTime: now})
		}
	}
	for _, id := range banned {
		next.RevokedCertificateEntries = append(next.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: newBan(id), RevocationTime: now})
	}
	return a.sign(next)
}

// Merge returns a list that holds all that both do: one of them, if that will do.
func (a *Authority) Merge(one, other *Revocations, now time.Time) (*Revocations, error) {
	if one.list.Number.Cmp(other.list.Number) < 0 {
		one, other = other, one
	}
	if one.covers(other) {
		return one, nil
	}
	lacking := slices.DeleteFunc(slices.Clone(other.list.RevokedCertificateEntries), func(entry x509.RevocationListEntry) bool {
		return one.keys[keyOf(entry.SerialNumber)]
	})
	return a.sign(&x509.RevocationList{Number: new(big.Int).Add(one.list.Number, big.NewInt(1)), ThisUpdate: now, NextUpdate: a.cert.NotAfter,
		RevokedCertificateEntries: slices.Concat(one.list.RevokedCertificateEntries, lacking)})
}

func (a *Authority) sign(next *x509.RevocationList) (*Revocations, error) {
	der, err := x509.CreateRevocationList(rand.Reader, next, a.cert, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign revocations: %w", err)
	}
	return a.ParseRevocations(encode(revocationsBlock, der))
}

// Has reports whether cert is revoked.
func (r *Revocations) Has(cert *x509.Certificate) bool {
	applies := func(ban string) bool { return !slices.Contains(cert.Subject.OrganizationalUnit, ban) }
	return r.keys[keyOf(cert.SerialNumber)] || slices.ContainsFunc(r.bans[nameHash(cert.Subject.CommonName)], applies)
}

// Bans reports whether a node has ever been revoked by name.
func (r *Revocations) Bans(id Identity) bool { return len(r.bans[nameHash(id.String())]) > 0 }

func (r *Revocations) covers(other *Revocations) bool {
	for key := range other.keys {
		if !r.keys[key] {
			return false
		}
	}
	return true
}

// PEM returns the list as nodes keep it.
func (r *Revocations) PEM() []byte { return encode(revocationsBlock, r.list.Raw) }
