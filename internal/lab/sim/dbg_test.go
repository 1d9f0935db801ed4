package sim
import ("fmt";"os";"time")
func (s *spread) dbg(b time.Duration) { if os.Getenv("DBG")=="" || s.objects[s.origin].Err()!=nil {return}
 fmt.Printf("%.1f o %3d |", (s.now-b).Seconds(), s.objects[s.origin].Held()/1e6)
 for _,m := range s.receivers { if o:=s.objects[m.process]; o!=nil {fmt.Printf(" %3d", o.Held()/1e6)} }
 for f := range s.links { fmt.Print(" |"); for t,l := range s.links[f] { if t!=f && t!=int(s.origin.site) { fmt.Printf(" %3.0f", float64(l.carried-last[l])/l.capacity*1000); last[l]=l.carried } } }
 fmt.Println()
 s.after(100*time.Millisecond, func(){s.dbg(b)})
}
var last = map[*link]int{}
