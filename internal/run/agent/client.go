package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"time"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/onset"
)

const progressEvery = 200 * time.Millisecond

const helloID, copyID, progressID, openerID = 1, 2, 3, 4

// Client is braid cp's connection to an agent.
type Client struct {
	*net.UnixConn
	Site  string   // the agent's
	Sites []string // all that have hosts

	command onset.Command
}

// Connect greets the agent at a socket.
func Connect(ctx context.Context, socket string) (*Client, error) {
	conn, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: socket})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	c := &Client{UnixConn: conn}
	if started, ok := onset.CommandOf(ctx); ok {
		c.command = onset.Tell(started)
	}
	var hello reply
	err = c.ask(request{ID: helloID, Type: "hello", Version: Version}, nil)
	if err == nil {
		hello, err = c.hear()
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	c.Site, c.Sites = hello.Site, hello.Sites
	return c, nil
}

func (c *Client) ask(req request, rights []byte) error {
	packet, _ := json.Marshal(req) // plain data cannot fail
	if len(packet) > maxPacket {
		return errors.New("there are too many destinations for one copy")
	}
	_, _, err := c.WriteMsgUnix(packet, rights, nil)
	return err
}

func (c *Client) hear() (answer reply, err error) {
	packet := make([]byte, maxPacket)
	n, err := c.Read(packet)
	if err != nil {
		return answer, fmt.Errorf("the agent has gone away: %w", err)
	}
	err = json.Unmarshal(packet[:n], &answer)
	if answer.Error != nil {
		err = errors.New(answer.Error.Message)
	}
	return answer, err
}

// Copy is braid.Endpoint.Copy, of a name in a folder, by the agent.
func (c *Client) Copy(folder, name string, targets []braid.Target, options braid.CopyOptions) error {
	names := []string{name}
	for _, t := range targets {
		names = append(names, t.Path)
	}
	for _, name := range names {
		if !utf8.ValidString(name) { // JSON would make another name of it
			return fmt.Errorf("%q: a name must be UTF-8", name)
		}
	}
	opened, err := os.OpenFile(folder, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer opened.Close()
	if err := c.giveOpener(opened); err != nil {
		return err
	}
	req := request{ID: copyID, Type: "copy", TimeoutMS: min(options.Patience, maxTimeout).Milliseconds(), objectRequest: objectRequest{Name: name, Command: c.command}}
	for _, t := range targets {
		req.Targets = append(req.Targets, target{t.Host.String(), t.Path})
	}
	if err := c.ask(req, unix.UnixRights(int(opened.Fd()))); err != nil {
		return err
	}
	poll := time.AfterFunc(progressEvery, func() { c.ask(request{ID: progressID, Type: "progress"}, nil) }) // hear finds a broken connection
	defer poll.Stop()
	for {
		answer, err := c.hear()
		if err != nil || answer.ID == copyID {
			return err
		}
		for target, held := range answer.Held {
			options.Progress(target, held, answer.Size)
		}
		poll.Reset(progressEvery)
	}
}

// giveOpener lets the agent ask this process for what a folder's links lead to.
func (c *Client) giveOpener(folder *os.File) error {
	socket, err := startOpener(folder)
	if err != nil {
		return err
	}
	defer socket.Close()
	if err := c.ask(request{ID: openerID, Type: "opener"}, unix.UnixRights(int(socket.Fd()))); err != nil {
		return err
	}
	if _, err := c.hear(); err != nil {
		return fmt.Errorf("the agent cannot take this copy; if it is older than this command, restart it: %w", err)
	}
	return nil
}
