package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/sys/limit"
)

// A rank is one connection. One goroutine reads, so that the rank's death is
// noticed at once; one handles requests in order; and each reply is written by
// its own, so that a rank may send many requests before it reads.
type rank struct {
	agent *agent
	conn  *net.UnixConn
	ctx   context.Context // ends with the connection

	background sync.WaitGroup // replies, and pages being populated
	operations sync.WaitGroup // their replies
	unanswered atomic.Int32
	writing    sync.Mutex    // so that a rank that does not read has only one reply that is not counted
	left       atomic.Bool   // it said goodbye
	told       atomic.Uint64 // how many of its job's outcomes have been written to it
	dismissed  atomic.Bool   // it is answered no more, and goes on with the host's next agent
	timeout    atomic.Int64  // its own, as of its join or its last vote
	welcomed   atomic.Bool   // its join has been answered
	unheard    atomic.Bool   // a reply could not be written

	// Owned by the handling goroutine.
	greeted   bool
	segments  []*segment
	job       *job
	state     []byte // from catch_up, until take_state
	sharing   []byte // what share_state has brought so far
	localRank int
	sites     []string // the job's, as it was first told them; set before it is seated
	group     *braid.Group
	carried   []*braid.Group // that, and any others whose state it has
	listener  *braid.Listener
	objects   objects
	lastStep  *uint64 // the number of the last that it was told of
	outlasts  bool    // it will listen again at the next agent; set before its port is listed
}

// An arrival is a request and the file that came with it.
type arrival struct {
	request
	file *os.File
	lost bool // one came, but the agent had no descriptor for it
}

// readAhead is how many requests may wait behind one that blocks. When they
// are full, the socket pushes back.
const readAhead = 64

func serveRank(a *agent, conn *net.UnixConn) {
	ctx, cancel := context.WithCancel(a.ctx)
	r := &rank{agent: a, conn: conn, ctx: ctx}
	context.AfterFunc(ctx, func() { conn.Close() })
	arrivals := make(chan arrival, readAhead)
	go func() {
		defer close(arrivals)
		defer cancel()
		if err := r.read(arrivals); err != nil {
			a.log.Warn("dropped a rank", "err", err)
		}
	}()
	for next := range arrivals {
		if ctx.Err() == nil {
			r.handle(next)
		}
		next.file.Close() // harmless on nil
	}
	if r.listener != nil {
		a.ports.Delete(r.listener.Addr().(braid.Addr).Port)
		r.listener.Close()
	}
	if r.job != nil && !r.dismissed.Load() {
		r.job.vacate(r.localRank, !r.left.Load())
	}
	r.background.Wait()
	for _, s := range r.segments {
		s.release()
	}
}

// read passes on requests until the rank goes away or breaks the protocol.
func (r *rank) read(arrivals chan<- arrival) error {
	buf := make([]byte, maxPacket)
	for {
		packet, file, lost, err := readPacket(r.conn, buf)
		if err != nil {
			return nil
		}
		req, err := decodeRequest(packet)
		if req.Type == "file" && file != nil {
			req, err = decodeFile(file)
		}
		if err == nil && r.unanswered.Add(1) > maxUnanswered {
			err = fmt.Errorf("more than %d requests are unanswered", maxUnanswered)
		}
		if err != nil || req.Type == "leave" {
			r.left.Store(err == nil)
			file.Close()
			return err
		}
		arrivals <- arrival{req, file, lost}
	}
}

func (r *rank) handle(req arrival) {
	var answer reply
	var err error
	switch {
	case req.Type == "hello":
		answer, err = r.hello(req.Version)
		if req.AskForSeat && r.group != nil {
			answer.Missed, answer.SeatPending = r.job.lib.AskForSeat()
			answer.Behind = r.job.lib.Behind()
		}
	case !r.greeted:
		err = errors.New("the first request must be hello")
	case req.lost:
		limit.Note(limit.OnFiles())
		err = fmt.Errorf("%s: the agent has met %s", req.Type, limit.OnFiles())
	case req.Type == "map":
		err = r.mapSegment(req.file)
	case req.Type == "listen":
		answer, err = r.listen(req.request)
	case req.Type == "accept" || req.Type == "dial":
		err = r.openStream(req)
		if err == nil {
			return
		}
	case objectRequests[req.Type] != nil:
		r.handleObject(req)
		return
	case req.Type == "join":
		r.timeout.Store(int64(req.timeout()))
		answer, err = r.join(req.Job, req.LocalRank)
		r.background.Go(func() {
			r.send(req.ID, answer, err)
			r.welcomed.Store(true)
		})
		return
	case r.group == nil:
		err = fmt.Errorf("%q needs a job: join one first", req.Type)
	case req.Type == "commit":
		r.commit(req.request)
		return
	case req.Type == "deal":
		r.tellDeal(req.request)
		return
	case req.Type == "watch":
		r.job.stepOf(r.localRank).watch()
	case req.Type == "expect":
		r.job.lib.Expect(time.Duration(req.InMS) * time.Millisecond)
	case req.Type == "catch_up":
		answer, err = r.catchUp()
	case req.Type == "take_state":
		err = r.takeState(req.request)
		if err != nil || r.state == nil {
			r.background.Go(func() {
				r.send(req.ID, answer, err)
				r.noteStateTaken()
			})
			return
		}
	case req.Type == "share_state":
		err = r.shareState(req.request)
	case req.Type == "fetch":
		err = r.fetch(req.request)
	default:
		r.operate(req.request)
		return
	}
	r.background.Go(func() { r.send(req.ID, answer, err) })
}

func (r *rank) send(id uint64, answer reply, err error) {
	answer.ID, answer.Error = id, describe(err)
	packet, _ := json.Marshal(answer) // plain data cannot fail
	r.writing.Lock()
	defer r.writing.Unlock()
	r.unanswered.Add(-1) // first, since the rank may send another request as soon as it has this reply
	if r.dismissed.Load() || r.isCutOff() {
		return
	}
	if _, err := r.conn.Write(packet); err != nil { // a broken connection is the reader's to notice
		r.unheard.Store(true)
	}
}

// isCutOff reports whether the rank is being hung up on. A request that fails for that alone may yet work at the next agent, so it gets no answer.
func (r *rank) isCutOff() bool {
	return r.ctx.Err() != nil || (r.agent != nil && r.agent.ctx.Err() != nil)
}

func (r *rank) hello(version int) (reply, error) {
	if version < oldestVersion || version > Version {
		return reply{Version: Version}, fmt.Errorf("the client speaks protocol version %d and the agent %d: upgrade the older", version, Version)
	}
	r.greeted = true
	self := r.agent.endpoint.Addr()
	answer := reply{Version: version, Site: self.Site, Host: self.Host, SiteIDs: map[string]int{}}
	for _, site := range r.agent.endpoint.Sites() {
		answer.SiteIDs[site.Name] = site.ID
		if site.Hosts > 0 {
			answer.Sites = append(answer.Sites, site.Name)
		}
	}
	if r.group != nil {
		answer.Gone, answer.Over = r.job.whoHasGone(), r.job.isOver()
	}
	return answer, nil
}

func (r *rank) mapSegment(file *os.File) error {
	if file == nil {
		return errors.New("map must carry a file descriptor")
	}
	if len(r.segments) == maxSegments {
		return fmt.Errorf("a rank may map at most %d segments", maxSegments)
	}
	s, err := openSegment(int(file.Fd()))
	if err == nil {
		r.segments = append(r.segments, s)
	}
	return err
}

func (r *rank) join(spec jobSpec, index int) (reply, error) {
	if r.job != nil {
		return reply{}, errors.New("a connection can join only once")
	}
	if spec.LocalSize < 1 || spec.LocalSize > maxLocalRanks || index < 0 || index >= spec.LocalSize {
		return reply{}, fmt.Errorf("local rank %d of %d: need 0 <= local_rank < local_size <= %d", index, spec.LocalSize, maxLocalRanks)
	}
	if (spec.Outlasts && (!spec.NoRejoin || spec.MinSites > 0)) || (spec.Ticket != nil && !spec.Outlasts && spec.MinSites == 0) {
		return reply{}, errors.New("a fixed job's ticket needs outlasts_agent, which is for a fixed job with no_rejoin")
	}
	done := func() {}
	if spec.lasts() {
		r.agent.joining.Add(1)
		done = sync.OnceFunc(func() { r.agent.joining.Add(-1) })
	}
	defer done()
	if r.agent.isTooLateFor(spec, nil) && !r.agent.letsIn(r, spec) {
		return r.deferJoin(spec, done)
	}
	shared := spec
	if spec.MinSites > 0 && spec.Ticket != nil {
		shared.founding = spec.Ticket.Founding
		shared.Ticket = nil // the host's other ranks may have been launched again, and have none
	}
	j, err := r.agent.admit(r.ctx, shared, index)
	if err != nil {
		return reply{}, err
	}
	r.job, r.localRank = j, index
	if r.agent.isTooLateFor(spec, j) {
		j.cancel() // it may have been made since the others were cut short
	}
	if !r.outlives(j.joined) {
		return reply{}, r.ctx.Err()
	}
	if r.agent.isTooLateFor(spec, j) {
		return r.deferJoin(spec, done)
	}
	if j.joinErr != nil {
		return reply{}, j.joinErr
	}
	if err := j.checkFounding(spec.Ticket); err != nil {
		return reply{}, err
	}
	for _, number := range j.groups[index] {
		group, err := j.lib.Group(number)
		if err != nil {
			return reply{}, err
		}
		r.carried = append(r.carried, group)
	}
	r.group = r.carried[0]
	if !spec.CheckFounders {
		j.lib.SkipFounderCheck()
	}
	r.sites = j.lib.Sites()
	if j.elastic() && spec.Ticket != nil && spec.Ticket.Sites != nil {
		r.sites = spec.Ticket.Sites
	}
	firstDealt, _ := spec.dealtGroups()
	return reply{FirstDealt: firstDealt, Site: j.self.Site, Host: j.self.Host, Sites: r.sites, Commits: j.seat(r),
		Members: j.lib.Members(), Behind: j.lib.Behind(), Groups: j.groups[index], Carriers: j.carriers}, nil
}

func (r *rank) commit(req request) {
	r.agent.ending.note(req.timeout())
	s := r.job.stepOf(r.localRank)
	if req.Finish {
		s.abortFor(reason{braid.Ended, braid.Finished})
	} else if len(req.Announce) > commit.MaxDetail {
		s.abort(fmt.Sprintf("%s announced more than %d bytes", r.job.rankName(r.localRank), commit.MaxDetail))
	} else if req.Announce != "" {
		s.abortFor(reason{braid.Announced, req.Announce})
	} else if req.Abort != "" {
		s.abort(r.job.rankName(r.localRank) + ": " + req.Abort)
	} else if !req.TimedOut {
		r.timeout.Store(int64(req.timeout()))
	}
	if req.TimedOut {
		s.enter()
		s.expire()
	} else {
		s.vote(r.localRank, req.Label, req.Abstain)
	}
	decided, err := s.await(r.ctx, req.timeout())
	// In an elastic job, a rank that is told of doubt stops waiting for results, and the step may yet commit.
	// And a rank that outlasts its agent would take an unanswered operation into its next step.
	if r.job.elastic() || (decided && r.job.spec.Outlasts) {
		r.operations.Wait()
	}
	var answer reply
	if decided {
		r.job.advance(r.localRank, s)
		r.recordSpans(s, req)
		answer = reply{Commits: s.commits, Members: s.members, Returning: r.job.lib.Returning(),
			StateWanted: slices.ContainsFunc(r.carried, (*braid.Group).StateWanted)}
	}
	r.background.Go(func() {
		r.send(req.ID, answer, err)
		if decided {
			r.noteTold(s.index + 1)
		}
	})
}

func (r *rank) noteTold(outcomes uint64) {
	for old := r.told.Load(); old < outcomes && !r.told.CompareAndSwap(old, outcomes); {
		old = r.told.Load()
	}
}

func (r *rank) fetch(req request) error {
	dst, _, err := r.resolve(req.Dst)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, req.timeout())
	defer cancel()
	return r.job.lib.Fetch(ctx, r.group, req.Index, dst)
}

// outlives waits for an event, and reports false if the rank goes first.
func (r *rank) outlives(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	case <-r.ctx.Done():
		return false
	}
}

// resolve finds a span's bytes. An empty span needs no segment.
func (r *rank) resolve(s span) ([]byte, *segment, error) {
	if s.Length == 0 {
		return nil, nil, nil
	}
	if s.Segment < 0 || s.Segment >= len(r.segments) {
		return nil, nil, fmt.Errorf("segment %d is not mapped", s.Segment)
	}
	segment := r.segments[s.Segment]
	memory, err := s.in(segment.memory)
	return memory, segment, err
}

// readPacket reads one packet into buf, and the file sent with it, if any.
func readPacket(conn *net.UnixConn, buf []byte) (packet []byte, file *os.File, lost bool, err error) {
	control := make([]byte, unix.CmsgSpace(4))
	n, controlLen, flags, _, err := conn.ReadMsgUnix(buf, control)
	if err != nil {
		return nil, nil, false, err
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlLen]) // the kernel wrote it
	for _, m := range messages {
		fds, _ := unix.ParseUnixRights(&m)
		for _, fd := range fds {
			if file == nil {
				file = os.NewFile(uintptr(fd), "segment")
			} else {
				unix.Close(fd)
			}
		}
	}
	if flags&unix.MSG_TRUNC != 0 {
		n = 0 // half a request must not parse as a whole one
	}
	return buf[:n], file, file == nil && flags&unix.MSG_CTRUNC != 0, nil
}
