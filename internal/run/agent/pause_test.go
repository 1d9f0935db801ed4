package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/run/node"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

// These force the orders in a handover that python/tests/test_upgrade.py meets only by luck.

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// onlyHost opens the endpoint of a cluster of one host, and runs its relay.
func onlyHost(t *testing.T) *braid.Endpoint {
	t.Parallel()
	for {
		free, dir := must(net.Listen("tcp", "127.0.0.1:0")), t.TempDir()
		addr := free.Addr().String()
		must(0, config.Init(&config.Cluster{Name: "test", Sites: []config.Site{{Name: "a", Hosts: 1, Relays: []config.Relay{{Addr: addr, Listen: addr}}}}}, dir))
		settings := must(config.LoadNode(config.NodeFile(dir, pki.Identity{Role: pki.Relay, Site: "a"})))
		free.Close()
		relay, err := node.NewRelay(settings, quiet)
		if errors.Is(err, unix.EADDRINUSE) {
			continue
		}
		t.Cleanup(must(relay, err).Retire)
		t.Cleanup(drive.Go(context.Background(), relay.Run))
		e := must(braid.Open(config.NodeFile(dir, pki.Identity{Role: pki.Host, Site: "a"}), braid.WithLogger(quiet)))
		t.Cleanup(func() { e.Close() })
		return e
	}
}

func socketPair(t *testing.T, kind int) (ends [2]*net.UnixConn) {
	for i, fd := range must(unix.Socketpair(unix.AF_UNIX, kind, 0)) {
		file := os.NewFile(uintptr(fd), "")
		ends[i] = must(net.FileConn(file)).(*net.UnixConn)
		file.Close()
		t.Cleanup(func() { ends[i].Close() })
	}
	return ends
}

func idleAgent(t *testing.T) *agent {
	return &agent{ctx: t.Context(), log: quiet, jobs: map[string]*job{}}
}

func TestAStepThatIsPausedTakesALateOperation(t *testing.T) {
	e := onlyHost(t)
	j := newJob(t.Context(), jobSpec{LocalSize: 1, Outlasts: true}, e.Addr(), quiet)
	j.lib, j.pausing = must(e.Join(t.Context(), braid.JobConfig{Name: "job"})), true
	s, group := j.current, must(j.lib.Group(0))
	s.enter()
	pause := s.attempt(nil)
	late := s.add(0, func(lib *braid.Step) *braid.Op { return lib.Barrier(t.Context(), group) })
	if err := late.op.Wait(t.Context()); !j.isPause(pause) || !j.isPause(err) {
		t.Errorf("the step ended with %v, and an operation that came before it was taken back with %v", pause, err)
	}
}

func TestOnlyAGreetingThatWasAnsweredOwesAnything(t *testing.T) {
	e := onlyHost(t)
	ln := must(e.Listen(0))
	for _, answers := range []bool{false, true} {
		a, sockets := idleAgent(t), socketPair(t, unix.SOCK_STREAM)
		a.carryOut(sockets[1], must(e.Dial(t.Context(), ln.Addr().String())), true)
		far := must(ln.Accept()).(*braid.Conn)
		if answers {
			must(far.Write([]byte{1}))
			must(sockets[0].Read(make([]byte, 1)))
		}
		far.Abort()
		io.Copy(io.Discard, sockets[0])
		must(sockets[0].Write([]byte("late")))
		a.ending.sending.Wait()
		if lost := a.ending.lost.Load() != nil; lost != answers {
			t.Errorf("answered: %v; counted as lost: %v", answers, lost)
		}
	}
}

func TestAnAgentThatHasHandedItsRanksOverLeavesItsSuccessorMostOfTheirTime(t *testing.T) {
	const timeout = time.Hour
	e, path := onlyHost(t), filepath.Join(t.TempDir(), "s")
	ln := must(Listen(path))
	var stays time.Duration
	stop := drive.Go(t.Context(), func(ctx context.Context) {
		Run(ctx, context.Background(), ln, e, quiet, func(staying context.Context) error {
			end, _ := staying.Deadline()
			stays = time.Until(end)
			return nil
		})
	})
	rank, buf := must(net.Dial("unixpacket", path)), make([]byte, maxPacket)
	defer rank.Close()
	hear := func() (r reply) {
		must(0, json.Unmarshal(buf[:must(rank.Read(buf))], &r))
		return r
	}
	for _, request := range []string{fmt.Sprintf(`"hello","version":%d`, Version),
		`"join","job":{"name":"job","local_size":1,"no_rejoin":true,"outlasts_agent":true}`, fmt.Sprintf(`"commit","timeout_ms":%d`, timeout.Milliseconds())} {
		must(fmt.Fprintf(rank, `{"id":1,"type":%s}`, request))
		hear()
	}
	stop()
	if last := hear(); last.Ticket == nil || stays > timeout/2 {
		t.Errorf("its last word is %+v, and it would stay for %v", last, stays)
	}
}

func TestAJobThatIsJoinedAsItsAgentBeginsToStopIsHandedOverOrLeftToTheNext(t *testing.T) {
	e := onlyHost(t)
	for _, spec := range []jobSpec{{LocalSize: 1, Follows: true}, {LocalSize: 1, Outlasts: true, Ticket: &ticket{Outcomes: 7}}} {
		for _, joinErr := range []error{nil, context.Canceled} {
			a, sockets := idleAgent(t), socketPair(t, unix.SOCK_SEQPACKET)
			j, r := newJob(t.Context(), spec, e.Addr(), quiet), &rank{agent: a, conn: sockets[0], ctx: t.Context()}
			a.endpoint, a.jobs[""], j.agent = e, j, a
			j.lib = must(e.Join(t.Context(), braid.JobConfig{Name: fmt.Sprint(spec.Follows, joinErr)}))
			context.AfterFunc(j.joining, func() {
				j.joinErr = joinErr
				close(j.joined)
				j.seat(r)
				r.welcomed.Store(true)
			})
			a.handOver()
			later := newJob(t.Context(), spec, e.Addr(), quiet)
			close(later.joined)
			sockets[0].Close()
			var last reply
			_ = json.Unmarshal(must(io.ReadAll(sockets[1])), &last) // it may have been told nothing
			ticketed := last.Ticket != nil && last.Ticket.Outcomes == 7
			if a.isTooLateFor(spec, j) != (joinErr != nil) || !a.isTooLateFor(spec, later) || ticketed != (spec.Outlasts && joinErr == nil) {
				t.Errorf("if the join of %+v ends with %v, ranks get neither a ticket nor word to join again", spec, joinErr)
			}
		}
	}
}

func TestAnAgentStaysUntilRanksThatAreJoiningHaveBeenTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := idleAgent(t)
		a.joining.Add(1)
		time.AfterFunc(5*time.Second, func() { a.joining.Add(-1) })
		a.handOver()
		if a.joining.Load() > 0 {
			t.Error("it has gone first")
		}
	})
}

func TestTheStreamsOfARankThatIsPausedAreWaitedForUntilItsTimeout(t *testing.T) {
	sockets := socketPair(t, unix.SOCK_SEQPACKET)
	synctest.Test(t, func(t *testing.T) {
		a := idleAgent(t)
		ctx, hangUp := context.WithCancel(t.Context())
		a.ports.Store(uint16(1), &rank{conn: sockets[0], ctx: ctx, outlasts: true})
		go a.handOver()
		time.Sleep(UsualTimeout - time.Second)
		if _, err := sockets[0].Write([]byte{0}); err != nil {
			t.Errorf("the rank has been cut off: %v", err)
		}
		hangUp()
		synctest.Wait()
	})
}

func TestARequestThatFailsOnlyBecauseTheAgentStopsGetsNoAnswer(t *testing.T) {
	a, sockets := idleAgent(t), socketPair(t, unix.SOCK_SEQPACKET)
	ctx, stop := context.WithCancel(t.Context())
	stop()
	a.ctx = ctx
	r := &rank{agent: a, conn: sockets[0], ctx: t.Context()}
	r.send(1, reply{}, ctx.Err())
	sockets[0].Close()
	if heard := must(io.ReadAll(sockets[1])); len(heard) > 0 {
		t.Errorf("the rank is told %s, which the next agent could have served", heard)
	}
}

func TestTheRanksThatWaitForTheNextAgentSayHowLongThisOneMayStay(t *testing.T) {
	a := idleAgent(t)
	a.ending.note(time.Hour) // an earlier run's
	ctx, hangUp := context.WithCancel(t.Context())
	r := &rank{agent: a, conn: socketPair(t, unix.SOCK_SEQPACKET)[0], ctx: ctx}
	r.timeout.Store(int64(time.Minute))
	r.deferJoin(jobSpec{}, hangUp)
	if stay := a.ending.lastStay(); stay > time.Minute/2 {
		t.Errorf("it would stay for %v", stay)
	}
}

func TestASplitThatFindsAStepSealedHoldsBackTheVotesOnTheNext(t *testing.T) {
	e := onlyHost(t)
	j := newJob(t.Context(), jobSpec{LocalSize: 1, Outlasts: true}, e.Addr(), quiet)
	j.agent = &agent{endpoint: e}
	j.current.vote(0, "", false)
	over := make(chan struct{})
	stop := drive.Go(t.Context(), func(ctx context.Context) {
		defer close(over)
		(&pauser{job: j}).split(ctx)
	})
	defer stop()
	barred := func() bool {
		j.mu.Lock()
		defer j.mu.Unlock()
		return j.noVotesFrom == 1
	}
	for ; !barred(); time.Sleep(time.Millisecond) {
		if isClosed(over) {
			t.Fatal("it gave up, and had barred no votes")
		}
	}
	next := newStep(j)
	next.index = 1
	time.AfterFunc(100*time.Millisecond, stop)
	next.vote(0, "", false)
	if barred() {
		t.Error("the next step is sealed too")
	}
}

// A reset says nothing of what had arrived, so the sender would go by acknowledgements, which may have been lost.
func TestASenderWhoseMessagesHaveAllBeenReadIsNotReset(t *testing.T) {
	e := onlyHost(t)
	ln, sockets := must(e.Listen(0)), socketPair(t, unix.SOCK_STREAM)
	sender := must(e.Dial(t.Context(), ln.Addr().String()))
	must(sender.Write([]byte("last")))
	must(0, sender.CloseWrite())
	idleAgent(t).carryIn(sockets[1], must(ln.Accept()).(*braid.Conn))
	if _, err := io.ReadAll(sender); err != nil {
		t.Error(err)
	}
}
