package wan

import "time"

// flight is a run of one packet's segments, on its way to a node.
type flight struct {
	due        time.Duration // when its last segment arrives
	order      uint64        // breaks ties, so that equal times keep their order
	packet     packet
	first, end int
	block      *block
	from, to   *Node
	stage      stage // where it is at the time due
}

// stage is the next thing on a flight's way.
type stage int

const (
	atSiteEdge stage = iota // it has left an ill sender
	atDownlink              // the receiving site's
	atMachine               // the receiver's own network
	arrived
)

func (f *flight) before(g *flight) bool {
	return f.due < g.due || (f.due == g.due && f.order < g.order)
}

// flights is a binary heap by due time. container/heap would allocate for each push.
type flights []flight

func (h *flights) push(f flight) {
	*h = append(*h, f)
	heap, i := *h, len(*h)-1
	for ; i > 0 && f.before(&heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i] = f
}

func (h *flights) pop() flight {
	heap, n := *h, len(*h)-1
	top, last := heap[0], heap[n]
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && heap[child+1].before(&heap[child]) {
			child++
		}
		if !heap[child].before(&last) {
			break
		}
		heap[i], i = heap[child], child
	}
	heap[i] = last
	*h = heap[:n]
	return top
}
