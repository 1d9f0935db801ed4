package braid_test

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/lab/stage"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
)

// openStream starts a writer at site a and a reader at b, with a stream that has carried a byte.
func openStream(s *stage.Stage) (writer, reader *stage.Actor, near, far *braid.Conn) {
	writer, reader = s.Boot(0, 0), s.Boot(1, 0)
	for i, a := range []*stage.Actor{writer, reader} {
		node := new(config.Node)
		node.Site = a.Names[i]
		a.SetNode(node, slog.New(slog.DiscardHandler))
	}
	ln, err := reader.Listen(0)
	if err == nil {
		near, err = writer.Dial(s.Within(time.Minute), ln.Addr().String())
	}
	if err != nil {
		s.Fatal(err)
	}
	near.Write([]byte{0})
	accepted, _ := ln.Accept()
	accepted.Read(make([]byte, 1))
	time.Sleep(time.Second)
	return writer, reader, near, accepted.(*braid.Conn)
}

// The way back fails as the last bytes leave, and the reader ends as soon as it has them.
func TestAWriterWhoseReaderHadAllReportsNoLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			draw := rand.New(rand.NewPCG(seed, 0))
			size, outage := 1+draw.IntN(20_000), time.Duration(draw.Int64N(int64(time.Minute)))
			closesFirst, bothWays, readerCloses := draw.IntN(3) > 0, draw.IntN(2) > 0, draw.IntN(2) > 0
			stage.Perform(t, 2, 1, func(s *stage.Stage) {
				writer, reader, near, far := openStream(s)
				s.Drop(func(from, _ mesh.Host) bool { return from.Site == 1 })
				near.Write(make([]byte, size))
				if closesFirst {
					near.Close()
				}
				if _, err := io.ReadFull(far, make([]byte, size)); err != nil {
					s.Fatal(err)
				}
				if closesFirst && bothWays {
					io.ReadAll(far)
					s.Split(1)
				}
				if readerCloses {
					far.Close()
				}
				time.AfterFunc(outage, func() { s.Split() })
				if err := reader.Shutdown(s.Context(), time.Hour); err != nil {
					s.Errorf("the reader's Shutdown says %v", err)
				}
				s.Boot(1, 0) // which shows the writer that the reader has ended
				near.Close()
				if err := writer.Shutdown(s.Context(), time.Hour); err != nil {
					s.Errorf("after %v of outage, the writer's Shutdown says %v", outage, err)
				}
			})
		})
	}
}

func TestBytesThatTheReaderNeverHadAreReportedAfterAnOutage(t *testing.T) {
	t.Parallel()
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		writer, reader, near, _ := openStream(s)
		s.Split(1)
		near.Write([]byte("last words"))
		near.Close()
		reader.Shutdown(s.Context(), time.Hour)
		s.Split()
		s.Boot(1, 0)
		if writer.Shutdown(s.Context(), time.Hour) == nil {
			s.Error("no loss is reported")
		}
	})
}

func TestAReaderStaysOnlyForAWriterThatMayBeWaiting(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		closed, replaced bool
		most             time.Duration
	}{
		"its stream is open": {most: 6 * time.Second},
		"it has ended":       {closed: true, replaced: true, most: 6 * time.Second},
		"it is never heard":  {closed: true, most: time.Minute + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			stage.Perform(t, 2, 1, func(s *stage.Stage) {
				writer, reader, near, far := openStream(s)
				if test.closed {
					near.Close()
					io.ReadAll(far)
					time.Sleep(100 * time.Millisecond)
				}
				writer.Kill()
				if test.replaced {
					s.Boot(0, 0)
				}
				began := time.Now()
				if err := reader.Shutdown(s.Context(), time.Minute); err != nil || time.Since(began) > test.most {
					s.Errorf("Shutdown took %v, and says %v", time.Since(began), err)
				}
			})
		})
	}
}

// Its relay restarts before it has told of the writer's end. One that lives is back within some seconds, and is then waited for.
func TestAReaderDoesNotStayForAWriterThatItsRelaysNoLongerList(t *testing.T) {
	t.Parallel()
	listsFrom := func(back time.Duration) func(*mesh.Row, time.Duration) {
		return func(row *mesh.Row, at time.Duration) {
			if at >= back {
				row.Hosts.Add(0)
			}
		}
	}
	for name, test := range map[string]struct {
		write func(row *mesh.Row, at time.Duration)
		stays time.Duration
	}{
		"it is not listed":    {listsFrom(time.Hour), 15 * time.Second},
		"it is listed again":  {listsFrom(10 * time.Second), time.Minute},
		"its site is unheard": {func(row *mesh.Row, _ time.Duration) { row.Age = mesh.RowLife }, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			stage.Perform(t, 2, 1, func(s *stage.Stage) {
				writer, reader, near, far := openStream(s)
				near.Close()
				io.ReadAll(far)
				writer.Kill()
				began := time.Now()
				go func() {
					for ; reader.Closed.Err() == nil; time.Sleep(100 * time.Millisecond) {
						reader.Driver.Do(func(now time.Time) {
							row := &reader.Core.Access.Table[0]
							row.Age, row.Relays, reader.Core.Access.TableAt = 0, []uint8{0}, now
							test.write(row, now.Sub(began))
						})
					}
				}()
				err := reader.Shutdown(s.Context(), time.Minute)
				if took := time.Since(began); err != nil || (took-test.stays).Abs() > time.Second {
					s.Errorf("Shutdown took %v, and says %v", took, err)
				}
			})
		})
	}
}

// lastBytes has the reader take a write of which the writer gets no acknowledgement. Then both ways fail.
func lastBytes(s *stage.Stage, near, far *braid.Conn, closed bool) {
	s.Drop(func(from, _ mesh.Host) bool { return from.Site == 1 })
	near.Write(make([]byte, 100))
	if closed {
		near.Close()
	}
	if _, err := io.ReadFull(far, make([]byte, 100)); err != nil {
		s.Fatal(err)
	}
	if closed {
		io.ReadAll(far)
	}
	s.Split(1)
}

// endInAnOutage has the reader end, if it will, before the links return in half a minute. The writer ends after that.
func endInAnOutage(s *stage.Stage, writer, reader *stage.Actor, near *braid.Conn) {
	time.AfterFunc(30*time.Second, func() { s.Split() })
	if err := reader.Shutdown(s.Context(), time.Hour); err != nil {
		s.Fatalf("the reader's Shutdown says %v", err)
	}
	s.Boot(1, 0) // which shows the writer that the reader has ended
	near.Close()
	if err := writer.Shutdown(s.Context(), time.Hour); err != nil {
		s.Errorf("the reader had all, and the writer's Shutdown says %v", err)
	}
}

// showRow has its relay go on telling a process this of site a, as of now.
func showRow(a *stage.Actor, write func(*mesh.Row)) {
	go func() {
		for ; a.Closed.Err() == nil; time.Sleep(100 * time.Millisecond) {
			a.Driver.Do(func(now time.Time) {
				row := &a.Core.Access.Table[0]
				row.Age, row.Relays, a.Core.Access.TableAt = 0, []uint8{0}, now
				write(row)
			})
		}
	}()
}

func TestAWriterWithAnOpenStreamReportsNoLossIfItsReaderHadAll(t *testing.T) {
	known.Issue(t, "reader-ends-before-its-receipt", "the reader had all, .* gone before it had acknowledged")
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		writer, reader, near, far := openStream(s)
		lastBytes(s, near, far, false)
		endInAnOutage(s, writer, reader, near)
	})
}

func TestAWriterThatHasLostItsRelaysReportsNoLossIfItsReaderHadAll(t *testing.T) {
	known.Issue(t, "reader-waits-for-an-ended-writer", "the reader had all, .* gone before it had acknowledged")
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		writer, reader, near, far := openStream(s)
		lastBytes(s, near, far, true)
		showRow(reader, func(*mesh.Row) {}) // it lists no host
		endInAnOutage(s, writer, reader, near)
	})
}

func TestAReaderDoesNotStayForAnEndedWriterWhoseRelaysStayDown(t *testing.T) {
	known.Issue(t, "reader-waits-for-an-ended-writer", "it has stayed for its whole patience")
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		writer, reader, near, far := openStream(s)
		near.Close()
		io.ReadAll(far)
		if err := writer.Shutdown(s.Context(), time.Minute); err != nil {
			s.Fatal(err)
		}
		showRow(reader, func(row *mesh.Row) { row.Age = mesh.RowLife })
		began := time.Now()
		if err := reader.Shutdown(s.Context(), time.Minute); err != nil {
			s.Fatal(err)
		}
		if time.Since(began) > 50*time.Second {
			s.Error("it has stayed for its whole patience")
		}
	})
}
