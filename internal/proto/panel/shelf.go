package panel

import "github.com/zeebo/xxh3"

// A disk outlasts its cluster's authority, but a warrant does not: the old keys may have leaked. Nobody believes an answer or a page
// that has one. So a relay *shelves* the runs that hosts of another authority have signed: it neither shows nor changes them.
// None of their processes can reach it, since a process has one authority for life.
//
// Nothing on the disk says so. A life under their own authority finds them as they were.

// shelf is what one life leaves out of its disk. Only the disk and the relay's own authority decide that, and no message does.
type shelf struct {
	life    uint64          // that it was found in
	signers map[string]bool // the digests of other authorities' certificates
	ends    uint64          // what the disk's sum has beyond that of the runs which are shown
}

func (s shelf) holds(e entry) bool {
	return s.signers[e.warrants.View.signer()] || s.signers[e.warrants.Standing.signer()]
}

// index returns the runs of a transaction, less those that are shelved.
func (a *Acceptor) index(tx Tx) index {
	if a.shelf.life != a.self.Life && a.examiner.notary != nil {
		a.shelf = a.findShelf(tx)
	}
	return index{tx, a.self.Site, a.shelf}
}

func (a *Acceptor) findShelf(tx Tx) shelf {
	s := shelf{life: a.self.Life, signers: map[string]bool{}}
	for key, certificate := range tx.Scan(keyCertificate, "") {
		if _, err := a.examiner.notary.CheckAnyHost(certificate); err != nil {
			s.signers[key[len(keyCertificate):]] = true
		}
	}
	if len(s.signers) == 0 {
		return s
	}
	x := index{tx, a.self.Site, s}
	s.ends = x.ends()
	for key, value := range tx.Scan(keyRun, "") {
		if e := x.decode(runOf(key), value); e.Standing == Ended {
			s.ends -= xxh3.Hash(e.Run[:])
		}
	}
	return s
}
