package elastic

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// The heir has fenced the old run, and relays have yet to take its first view.
func TestAJobOutlivesAnHeirsTroubleAsItStoresItsView(t *testing.T) {
	for name, trouble := range map[string]func(*club){
		"it loses a host":    func(c *club) { c.restartOther(0) },
		"it restarts":        func(c *club) { c.restartFirst(0) },
		"it is long cut off": func(c *club) { c.cut[c.roster[0][0]] = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := lastOfTwo(t)
			c.restartFirst(0)
			c.stallHeir(panel.Store)
			trouble(c)
			c.relays.Misses = nil
			c.run(2 * keepTime)
			clear(c.cut)
			c.run(2 * askTime)
			c.wantWell(pair)
			for range 2 { // a site may have to follow the other's run first
				for _, site := range pair.Sites() {
					if !c.seated(site) {
						c.drawLevel(mesh.SetOf(site))
					}
				}
				c.run(2 * askTime)
			}
			if c.vote(pair) != 1 {
				t.Errorf("the job does not go on: its sites wait for %v and %v", c.at(0, 0).Suspect(c.now), c.at(1, 0).Suspect(c.now))
			}
		})
	}
}
