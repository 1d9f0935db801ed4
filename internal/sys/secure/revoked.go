package secure

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/braid-net/braid/internal/sys/pki"
)

// maxRevocations holds about 40,000 replaced keys.
const maxRevocations = 4 << 20

func (c *Conn) tellRevocations(creds *pki.Credentials) error {
	lists := creds.AllRevocations()
	_, err := c.tls.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(lists))), lists...))
	return err
}

func (c *Conn) learnRevocations(creds *pki.Credentials) error {
	var size uint32
	if err := binary.Read(c.tls, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > maxRevocations {
		return fmt.Errorf("its revocations take %d bytes, and may take %d", size, maxRevocations)
	}
	lists := make([]byte, size)
	if _, err := io.ReadFull(c.tls, lists); err != nil {
		return err
	}
	return creds.LearnRevocations(lists)
}

// CompareRevocations has this node and a relay tell each other of any that the other lacks. It reports whether the relay answered,
// and whether that has itself caught up since it started.
func (c Call) CompareRevocations(ctx context.Context) (answered, informed bool) {
	c.Purpose = Compare
	conn, err := c.Dial(ctx)
	if err != nil {
		return false, false
	}
	conn.Close()
	return true, !conn.PeerAsking
}
