package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"

	"github.com/braid-net/braid"
)

const port = 9000

// A stream goes out from the end that dialled it, and back.
const out, back = "out", "back"

func startStreams(endpoint *braid.Endpoint, record recorder) error {
	listener, err := endpoint.Listen(port)
	if err != nil {
		return err
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go serve(conn.(*braid.Conn), record)
		}
	}()
	here := endpoint.Addr()
	for _, site := range endpoint.Sites() {
		if site.Name != here.Site {
			go dial(endpoint, braid.Addr{Site: site.Name, Host: here.Host, Port: port}, record)
		}
	}
	return nil
}

func dial(endpoint *braid.Endpoint, to braid.Addr, record recorder) {
	for {
		s := stream{id: rand.Uint64() >> 16, way: out, record: record}
		record("dial", fields{"stream": s.id, "to": to.Site})
		var err error
		s.conn, err = endpoint.Dial(context.Background(), to.String())
		if err == nil {
			_, err = s.conn.Write(s.head())
			if err == nil {
				err = s.converse()
			}
		}
		s.finish(err)
	}
}

func serve(conn *braid.Conn, record recorder) {
	var head [8]byte
	if _, err := io.ReadFull(conn, head[:]); err != nil {
		if err == io.EOF || err == io.ErrUnexpectedEOF {
			record("no_header", nil)
		}
		conn.Abort()
		return
	}
	s := stream{conn, binary.LittleEndian.Uint64(head[:]), back, record}
	record("accepted", fields{"stream": s.id})
	s.finish(s.converse())
}

// stream is one end of a stream.
type stream struct {
	conn   *braid.Conn
	id     uint64
	way    string // the one that this end writes
	record recorder
}

func (s stream) head() []byte { return binary.LittleEndian.AppendUint64(nil, s.id) }

func (s stream) converse() error {
	first, second := s.send, s.receive
	if serverFirst := s.id>>24&1 == 1; serverFirst == (s.way == out) {
		first, second = second, first
	}
	if err := first(); err != nil {
		return err
	}
	return second()
}

func (s stream) send() error {
	nonce := s.id
	if s.way == back {
		nonce++
	}
	count := int(nonce % 1_000_003 >> (s.id >> 20 % 4 * 5))
	var data []byte
	for i := range count/4 + 1 {
		data = binary.LittleEndian.AppendUint32(data, word(uint32(nonce), i))
	}
	if rand.Float64() < 0.03 {
		s.record("spoil", fields{"stream": s.id})
		_, err := s.conn.Write(data[:count/2])
		return errors.Join(errors.New("on purpose"), err)
	}
	if _, err := s.conn.Write(data[:count]); err != nil {
		return err
	}
	s.record("wrote", fields{"stream": s.id, "way": s.way})
	return s.conn.CloseWrite()
}

func (s stream) receive() error {
	digest, way, ahead := sha256.New(), back, 0
	if s.way == back {
		way = out
		ahead, _ = digest.Write(s.head())
	}
	count, err := io.Copy(digest, s.conn)
	s.record("read", fields{"stream": s.id, "way": way, "count": int(count) + ahead, "sha": hex.EncodeToString(digest.Sum(nil)), "clean": err == nil})
	return err
}

func (s stream) finish(err error) {
	why := ""
	if err == nil {
		err = s.conn.Close()
	} else if s.conn != nil {
		s.conn.Abort()
	}
	if err != nil {
		why = err.Error()
	}
	s.record("closed", fields{"stream": s.id, "way": s.way, "error": why})
}
