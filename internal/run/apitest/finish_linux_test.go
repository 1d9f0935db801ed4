package apitest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/run/forward"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/rawio"
)

// halfTunnel is a tunnel whose far host starts when the test says so.
type halfTunnel struct {
	*forward.Forwarder
	t      *testing.T
	host   int
	server *net.TCPListener
	near   *braid.Endpoint
	exit   *forward.Forwarder
}

func openHalfTunnel(t *testing.T, host int) *halfTunnel {
	t.Parallel()
	server, near := must(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener), open(0, host)
	tunnel := config.Tunnel{Listen: "127.0.0.1:0", Via: braid.Addr{Site: siteNames[1], Host: host}.String(), To: server.Addr().String()}
	u := &halfTunnel{must(forward.Start(near, config.Forward{Tunnels: []config.Tunnel{tunnel}}, quiet)), t, host, server, near, nil}
	t.Cleanup(func() {
		u.Close()
		near.Close()
		server.Close()
	})
	return u
}

func (u *halfTunnel) startFarHost() (stop func()) {
	far := open(1, u.host)
	exit := must(forward.Start(far, config.Forward{Allow: []config.Destination{{To: u.server.Addr().String()}}}, quiet))
	u.exit = exit
	stop = func() {
		exit.Close()
		far.Close()
	}
	u.t.Cleanup(stop)
	return stop
}

func (u *halfTunnel) write(data []byte) net.Conn {
	conn := must(net.Dial("tcp", u.Tunnels()[0].String()))
	u.t.Cleanup(func() { conn.Close() })
	must(conn.Write(data))
	return conn
}

func (u *halfTunnel) accept() net.Conn {
	u.server.SetDeadline(time.Now().Add(hang))
	conn, err := u.server.Accept()
	if err != nil {
		u.t.Fatal(err)
	}
	conn.SetDeadline(time.Now().Add(hang))
	return conn
}

func (u *halfTunnel) wantWhole(want []byte) {
	conn := u.accept()
	defer conn.Close()
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, want) {
		u.t.Fatalf("got %d bytes of %d, and then %v", len(got), len(want), err)
	}
}

func (u *halfTunnel) finish() <-chan error {
	done := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), hang)
		defer cancel()
		done <- u.Finish(ctx)
	}()
	return done
}

func TestWhatAProgramWroteAndClosedWaitsAfterItsKernelHasForgottenIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a keep-alive")
	}
	u, data := openHalfTunnel(t, patientHost), noise(1000)
	conn := u.write(data)
	rawio.Control(conn, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_LINGER2, 1) }) // and not a minute
	conn.Close()
	time.Sleep(18 * time.Second)
	u.startFarHost()
	u.wantWhole(data)
}

func TestAFinishingForwarderWaitsForNoOpenConnectionToAnAbsentHost(t *testing.T) {
	u := openHalfTunnel(t, absentHost)
	u.write([]byte("x"))
	if err := <-u.finish(); err != nil {
		t.Error(err)
	}
}

func TestAFinishingForwarderWaitsForNoProgramThatKeepsWriting(t *testing.T) {
	u := openHalfTunnel(t, finishingHost)
	u.startFarHost()
	chatty := u.write([]byte("x"))
	defer u.accept().Close()
	for done := u.finish(); ; chatty.Write([]byte("x")) {
		select {
		case err := <-done:
			if err != nil {
				t.Error(err)
			}
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func TestAFinishingForwarderEmptiesItsBacklog(t *testing.T) {
	if testing.Short() {
		t.Skip("it has too many goroutines for the race detector")
	}
	const connections = 4096 + 100
	u, large := openHalfTunnel(t, crowdedHost), noise(400<<10) // whose end is behind a full buffer
	for range connections {
		u.write([]byte("x")).Close()
	}
	last := u.write(nil).(*net.TCPConn)
	last.SetWriteBuffer(len(large))
	must(last.Write(large[:300<<10]))
	last.Close()
	done := u.finish()
	time.Sleep(2 * time.Second)
	u.startFarHost()
	total := 0
	for range connections + 1 {
		conn := u.accept()
		total += len(must(io.ReadAll(conn)))
		conn.Close()
	}
	if err := <-done; err != nil || total != connections+300<<10 {
		t.Errorf("%d bytes arrived, and Finish returned %v", total, err)
	}
}

func TestAFinishingForwarderSaysWhatItCouldNotGiveToAHostThatEnded(t *testing.T) {
	u := openHalfTunnel(t, bereftHost)
	stop := u.startFarHost()
	u.write([]byte("x")).Close()
	u.wantWhole([]byte("x"))
	stop()
	u.write([]byte("y")).Close()
	if err := <-u.finish(); err == nil || !strings.Contains(err.Error(), "its process has ended") {
		t.Errorf("Finish returned %v", err)
	}
}

// A kernel gives up on a closed socket whose data has not moved for six minutes; here, for five seconds.
func TestAFinishingForwarderTakesWhatAProgramsKernelWouldGiveUp(t *testing.T) {
	t.Parallel()
	t.Run("behind a late reader", func(t *testing.T) { floodAndClose(openHalfTunnel(t, floodedHost), true, (*halfTunnel).finish) })
	t.Run("before the far host runs", func(t *testing.T) { floodAndClose(openHalfTunnel(t, floodingHost), false, (*halfTunnel).finish) })
}

func TestARunningForwarderTakesWhatAProgramsKernelWouldGiveUp(t *testing.T) {
	t.Parallel()
	goOn := func(*halfTunnel) <-chan error {
		done := make(chan error)
		close(done)
		return done
	}
	t.Run("behind a late reader", func(t *testing.T) { floodAndClose(openHalfTunnel(t, blockedHost), true, goOn) })
	t.Run("before the far host runs", func(t *testing.T) { floodAndClose(openHalfTunnel(t, runningHost), false, goOn) })
}

func floodAndClose(u *halfTunnel, connected bool, then func(*halfTunnel) <-chan error) {
	p := &program{TCPConn: u.write(nil).(*net.TCPConn)}
	var accepted net.Conn
	if connected {
		u.startFarHost()
		accepted = u.accept()
	}
	for before := 0; p.written == 0 || p.written > before; time.Sleep(500 * time.Millisecond) { // buffers on the way grow for a while
		before = p.written
		p.play(flood)
	}
	rawio.Control(p, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 5000) })
	p.Close()
	done := then(u)
	time.Sleep(8 * time.Second)
	if !connected {
		u.startFarHost()
		accepted = u.accept()
	}
	got, err := io.ReadAll(accepted)
	accepted.Close()
	if err := errors.Join(err, <-done); err != nil || !bytes.Equal(got, text()[:p.written]) {
		u.t.Errorf("got %d bytes of %d, and %v", len(got), p.written, err)
	}
}

func TestAFinishingForwarderWaitsForTheSlowReaderOfAnUploadThatHasEnded(t *testing.T) {
	u := openHalfTunnel(t, storingHost)
	u.startFarHost()
	sizes := []int{1 << 20, 6 << 20} // the first fits in the kernel's buffers
	var stores []net.Conn
	for _, size := range sizes {
		upload := u.write(nil)
		stores = append(stores, u.accept())
		must(upload.Write(text()[:size]))
		upload.Close()
	}
	if err := errors.Join(<-u.finish(), u.near.Shutdown(t.Context(), hang)); err != nil {
		t.Fatal(err)
	}
	done := make(chan error, 1)
	go func() { done <- u.exit.Finish(t.Context()) }()
	time.Sleep(6 * time.Second)
	for i, store := range stores {
		if got, err := io.ReadAll(store); err != nil || !bytes.Equal(got, text()[:sizes[i]]) {
			t.Errorf("the store got %d bytes of %d, and then %v", len(got), sizes[i], err)
		}
		defer store.Close()
	}
	if err := <-done; err != nil {
		t.Error(err)
	}
}

// The near forwarder goes on running, so it keeps the streams open, as for programs that have only half-closed.
func TestAFinishingForwarderWaitsForJustTheUploadsThatHaveEnded(t *testing.T) {
	u := openHalfTunnel(t, busyHost)
	u.startFarHost()
	upload := func(data []byte) (*net.TCPConn, net.Conn) {
		writer := u.write(nil).(*net.TCPConn)
		store := u.accept()
		t.Cleanup(func() { store.Close() })
		must(writer.Write(data))
		return writer, store
	}
	ended, store := upload(text()[:6<<20])
	ended.Close()
	cut, _ := upload(make([]byte, 6<<20)) // whose last bytes look like a clean end
	idle, idleStore := upload([]byte("x"))
	must(idleStore.Read(make([]byte, 1))) // one that has yet to be answered rightly waits for the next forwarder
	eventually(func() bool { return (&program{TCPConn: cut}).view().sent })
	cut.SetLinger(0)
	cut.Close()

	ctx, cancel := context.WithTimeout(t.Context(), hang)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- u.exit.Finish(ctx) }()
	if err := (&program{TCPConn: idle}).readRest(); errno(err) != unix.ECONNRESET {
		t.Errorf("a writer whose store has been cut off gets %v", err)
	}
	time.Sleep(6 * time.Second)
	store.SetDeadline(time.Now().Add(hang))
	if got, err := io.ReadAll(store); err != nil || !bytes.Equal(got, text()[:6<<20]) {
		t.Errorf("the store got %d bytes, and then %v", len(got), err)
	}
	if err := <-done; err != nil {
		t.Error(err)
	}
}

// The far forwarder looks for the upload's end, and is then kept busy by the store's answer, while its endpoint acknowledges the rest.
func TestAnUploadThatEndsWhileItsFarForwarderFinishesIsNotLostInSilence(t *testing.T) {
	u := openHalfTunnel(t, overtakenHost)
	u.startFarHost()
	upload := &program{TCPConn: u.write(nil).(*net.TCPConn)}
	store := &program{TCPConn: u.accept().(*net.TCPConn)}
	defer store.Close()
	for _, p := range []*program{upload, store} {
		for before := 0; p.written == 0 || p.written > before; time.Sleep(500 * time.Millisecond) {
			before = p.written
			p.play(flood)
		}
	}
	store.CloseWrite()
	done := make(chan error, 1)
	go func() { done <- u.exit.Finish(t.Context()) }()
	time.Sleep(5 * time.Second)
	upload.CloseWrite()
	eventually(func() bool { return upload.view().sent })
	time.Sleep(2 * time.Second)
	upload.SetDeadline(time.Now().Add(hang))
	if got, err := io.ReadAll(upload); err != nil || len(got) != store.written {
		t.Errorf("the answer had %d bytes of %d, and then %v", len(got), store.written, err)
	}
	time.Sleep(5 * time.Second)
	store.SetDeadline(time.Now().Add(hang))
	got, err := io.ReadAll(store)
	told := errors.Join(<-done, <-u.finish(), u.near.Shutdown(t.Context(), hang))
	if (err != nil || !bytes.Equal(got, text()[:upload.written])) && told == nil {
		t.Errorf("the store got %d bytes of %d, and then %v; neither forwarder reports a loss", len(got), upload.written, err)
	}
}

func TestAnUploadThatAStoppingFarForwarderRefusesIsNotLostInSilence(t *testing.T) {
	u := openHalfTunnel(t, refusedHost)
	u.write([]byte("x")).Close()
	far := open(1, u.host) // whose forwarder has closed its listener
	defer far.Close()
	time.Sleep(3 * time.Second)
	if err := <-u.finish(); !errors.Is(err, braid.ErrRefused) {
		t.Errorf("Finish returned %v", err)
	}
}

func TestAnUploadWhoseDestinationIsDownIsNotLostInSilence(t *testing.T) {
	u := openHalfTunnel(t, misledHost)
	u.server.Close()
	upload := &program{TCPConn: u.write([]byte("x")).(*net.TCPConn)}
	upload.CloseWrite() // which is a close to the forwarder, and lets the test see the reset
	u.startFarHost()
	if err := upload.readRest(); errno(err) != unix.ECONNRESET {
		t.Fatalf("the connection ended with %v", err)
	}
	if err := <-u.finish(); err == nil || !strings.Contains(err.Error(), "connection refused") {
		t.Errorf("Finish returned %v", err)
	}
}

func TestAFinishingForwarderSaysWhatItCouldNotGiveToAReaderThatWent(t *testing.T) {
	u := openHalfTunnel(t, desertedHost)
	u.startFarHost()
	upload := &program{TCPConn: u.write(nil).(*net.TCPConn)}
	store := u.accept()
	for before := 0; upload.written == 0 || upload.written > before; time.Sleep(500 * time.Millisecond) {
		before = upload.written
		upload.play(flood)
	}
	upload.CloseWrite()
	defer upload.Close()
	done := u.finish()
	eventually(func() bool { return upload.view().sent }) // only a forwarder that is finishing takes that
	store.Close()
	if err := <-done; err == nil {
		t.Error("Finish reports no loss")
	}
}

func TestADownloadThatOutlastsItsFarForwarderIsNoLoss(t *testing.T) {
	u, data := openHalfTunnel(t, downloadingHost), noise(1000)
	u.startFarHost()
	download := u.write(nil)
	store := u.accept()
	must(store.Write(data))
	store.Close()
	download.SetDeadline(time.Now().Add(hang))
	got, err := io.ReadAll(download)
	if err := u.exit.Finish(t.Context()); err != nil {
		t.Fatal(err)
	}
	download.Close()
	if err := errors.Join(err, <-u.finish(), u.near.Shutdown(t.Context(), hang)); err != nil || !bytes.Equal(got, data) {
		t.Errorf("got %d bytes of %d, and %v", len(got), len(data), err)
	}
}
