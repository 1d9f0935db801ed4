package collective

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAStateIsServedOnlyWithinItsFounding(t *testing.T) {
	found := func(seed uint64) *Elastic {
		now, r := time.Unix(1, 0), rand.New(rand.NewPCG(seed, 0))
		engine := New(transport.New(transport.Config{Hosts: []int{1}, Credentials: badge.Of(mesh.Host{}), Rand: r}, now), []string{"a"}, r)
		j, _ := engine.Join(now, JobConfig{Name: "run", Hosts: [][]mesh.Host{{{}}}, MinSites: 1})
		engine.Tick(now)
		e := j.Elastic()
		e.archive = &archive{blobs: map[transfer.Name]*transfer.Blob{}}
		e.ShareState(0, 0, transfer.NewBlob([]byte("state")))
		return e
	}
	older, newer := found(1), found(2)
	if own, _ := newer.find(newer.blobName(blobState, 0)); own == nil {
		t.Fatal("it does not serve its own sites")
	}
	if blob, coming := newer.find(older.blobName(blobState, 0)); blob != nil || coming {
		t.Error("it serves a site of another founding")
	}
}
