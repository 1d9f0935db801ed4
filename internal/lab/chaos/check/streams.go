package check

import (
	"crypto/sha256"
	"io"

	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/chaos/sample"
)

// maxBufferedBytes is the most that an endpoint's streams may hold, and so the
// most that a writer may be ahead of a reader that has stopped. A link carries
// it in seconds, so a stream with no back-pressure passes it in any run.
const maxBufferedBytes = 64 << 20

// stream is one direction of a connection.
type stream struct {
	record.Event      // that opened it
	excused      bool // it may fail: it was aborted, or one end restarted
	read         bool
}

func (j *judge) observeStream(e record.Event) {
	if e.Kind == record.Opened {
		s := &stream{Event: e, excused: e.Abort || !j.settled || j.unsettled[e.Host] || j.unsettled[e.Peer]}
		if asked := j.streams[e.Stream&^record.Reply]; asked != nil && asked.Host != e.Peer {
			j.violate(ExactStreams, "%s took stream %x of %s for one of %s", e.Host, asked.Stream, asked.Host, e.Peer)
		}
		j.streams[e.Stream] = s
		return
	}
	s, asked := j.streams[e.Stream], j.streams[e.Stream&^record.Reply]
	if asked != nil && e.Error != "" && !asked.excused && (s == nil || !s.excused) {
		j.violate(OnlyDelay, "stream %x from %s to %s failed at %s, with both ends alive: %s", asked.Stream, asked.Host, asked.Peer, e.Host, e.Error)
	}
	switch {
	case e.Kind == record.Wrote:
		if s != nil && s.Unread && e.Bytes > maxBufferedBytes {
			j.violate(BoundedMemory, "%s wrote %d bytes that %s never read", e.Host, e.Bytes, s.Peer)
		}
	case s != nil:
		j.judgeRead(s, e)
	case asked == nil || e.Bytes > 0 || e.Error == "":
		j.violate(ExactStreams, "%s read %d bytes of stream %x, which nobody wrote (error %q)", e.Host, e.Bytes, e.Stream, e.Error)
	}
}

func (j *judge) judgeRead(s *stream, e record.Event) {
	j.Streams++
	var wrong string
	switch {
	case s.read:
		wrong = "it was delivered twice"
	case e.Host != s.Peer:
		wrong = "it was for " + s.Peer.String()
	case e.Bytes > s.Bytes:
		wrong = "that is too many"
	case e.Digest != digestOfPrefix(s.Stream, e.Bytes):
		wrong = "they are not the bytes written"
	case e.Error == "" && e.Bytes < s.Bytes:
		wrong = "it ended cleanly"
	case e.Error == "" && s.Abort:
		wrong = "it ended cleanly, though its writer aborted it"
	}
	s.read = true
	if wrong != "" {
		j.violate(ExactStreams, "%s read %d of the %d bytes of stream %x from %s, and %s", e.Host, e.Bytes, s.Bytes, s.Stream, s.Host, wrong)
	}
}

func digestOfPrefix(name uint64, n int64) string {
	hash := sha256.New()
	_, _ = io.CopyN(hash, sample.Bytes(name), n) // neither can fail
	return record.DigestOf(hash.Sum(nil))
}
