package braid

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
)

// openStream starts a writer at site a and a reader at b, with a stream that has carried a byte.
func (s *stage) openStream() (writer, reader *actor, near, far *Conn) {
	writer, reader = s.boot(0, 0), s.boot(1, 0)
	for i, a := range []*actor{writer, reader} {
		a.log, a.node = slog.New(slog.DiscardHandler), new(config.Node)
		a.node.Site = a.names[i]
	}
	ln, err := reader.Listen(0)
	if err == nil {
		near, err = writer.Dial(s.within(time.Minute), ln.Addr().String())
	}
	if err != nil {
		s.Fatal(err)
	}
	near.Write([]byte{0})
	accepted, _ := ln.Accept()
	accepted.Read(make([]byte, 1))
	time.Sleep(time.Second)
	return writer, reader, near, accepted.(*Conn)
}

// The way back fails as the last bytes leave, and the reader ends as soon as it has them.
func TestAWriterWhoseReaderHadAllReportsNoLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			draw := rand.New(rand.NewPCG(seed, 0))
			size, outage := 1+draw.IntN(20_000), time.Duration(draw.Int64N(int64(time.Minute)))
			closesFirst, bothWays, readerCloses := draw.IntN(3) > 0, draw.IntN(2) > 0, draw.IntN(2) > 0
			perform(t, 2, 1, func(s *stage) {
				writer, reader, near, far := s.openStream()
				s.drop(func(from, _ mesh.Host) bool { return from.Site == 1 })
				near.Write(make([]byte, size))
				if closesFirst {
					near.Close()
				}
				if _, err := io.ReadFull(far, make([]byte, size)); err != nil {
					s.Fatal(err)
				}
				if closesFirst && bothWays {
					io.ReadAll(far)
					s.split(1)
				}
				if readerCloses {
					far.Close()
				}
				time.AfterFunc(outage, func() { s.split() })
				if err := reader.Shutdown(s.Context(), time.Hour); err != nil {
					s.Errorf("the reader's Shutdown says %v", err)
				}
				s.boot(1, 0) // which shows the writer that the reader has ended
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
	perform(t, 2, 1, func(s *stage) {
		writer, reader, near, _ := s.openStream()
		s.split(1)
		near.Write([]byte("last words"))
		near.Close()
		reader.Shutdown(s.Context(), time.Hour)
		s.split()
		s.boot(1, 0)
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
			perform(t, 2, 1, func(s *stage) {
				writer, reader, near, far := s.openStream()
				if test.closed {
					near.Close()
					io.ReadAll(far)
					time.Sleep(100 * time.Millisecond)
				}
				writer.kill()
				if test.replaced {
					s.boot(0, 0)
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
			perform(t, 2, 1, func(s *stage) {
				writer, reader, near, far := s.openStream()
				near.Close()
				io.ReadAll(far)
				writer.kill()
				began := time.Now()
				go func() {
					for ; reader.closed.Err() == nil; time.Sleep(100 * time.Millisecond) {
						reader.driver.Do(func(now time.Time) {
							row := &reader.core.Access.Table[0]
							row.Age, row.Relays, reader.core.Access.TableAt = 0, []uint8{0}, now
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
func (s *stage) lastBytes(near, far *Conn, closed bool) {
	s.drop(func(from, _ mesh.Host) bool { return from.Site == 1 })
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
	s.split(1)
}

// endInAnOutage has the reader end, if it will, before the links return in half a minute. The writer ends after that.
func (s *stage) endInAnOutage(writer, reader *actor, near *Conn) {
	time.AfterFunc(30*time.Second, func() { s.split() })
	if err := reader.Shutdown(s.Context(), time.Hour); err != nil {
		s.Fatalf("the reader's Shutdown says %v", err)
	}
	s.boot(1, 0) // which shows the writer that the reader has ended
	near.Close()
	if err := writer.Shutdown(s.Context(), time.Hour); err != nil {
		s.Errorf("the reader had all, and the writer's Shutdown says %v", err)
	}
}

// showRow has its relay go on telling a process this of site a, as of now.
func (a *actor) showRow(write func(*mesh.Row)) {
	go func() {
		for ; a.closed.Err() == nil; time.Sleep(100 * time.Millisecond) {
			a.driver.Do(func(now time.Time) {
				row := &a.core.Access.Table[0]
				row.Age, row.Relays, a.core.Access.TableAt = 0, []uint8{0}, now
				write(row)
			})
		}
	}()
}

func TestAWriterWithAnOpenStreamReportsNoLossIfItsReaderHadAll(t *testing.T) {
	known.Issue(t, "reader-ends-before-its-receipt", "the reader had all, .* gone before it had acknowledged")
	perform(t, 2, 1, func(s *stage) {
		writer, reader, near, far := s.openStream()
		s.lastBytes(near, far, false)
		s.endInAnOutage(writer, reader, near)
	})
}

func TestAWriterThatHasLostItsRelaysReportsNoLossIfItsReaderHadAll(t *testing.T) {
	known.Issue(t, "reader-waits-for-an-ended-writer", "the reader had all, .* gone before it had acknowledged")
	perform(t, 2, 1, func(s *stage) {
		writer, reader, near, far := s.openStream()
		s.lastBytes(near, far, true)
		reader.showRow(func(*mesh.Row) {}) // it lists no host
		s.endInAnOutage(writer, reader, near)
	})
}

func TestAReaderDoesNotStayForAnEndedWriterWhoseRelaysStayDown(t *testing.T) {
	known.Issue(t, "reader-waits-for-an-ended-writer", "it has stayed for its whole patience")
	perform(t, 2, 1, func(s *stage) {
		writer, reader, near, far := s.openStream()
		near.Close()
		io.ReadAll(far)
		if err := writer.Shutdown(s.Context(), time.Minute); err != nil {
			s.Fatal(err)
		}
		reader.showRow(func(row *mesh.Row) { row.Age = mesh.RowLife })
		began := time.Now()
		if err := reader.Shutdown(s.Context(), time.Minute); err != nil {
			s.Fatal(err)
		}
		if time.Since(began) > 50*time.Second {
			s.Error("it has stayed for its whole patience")
		}
	})
}
