package transfer

// bitset is a set of small numbers, in words of 64. The zero value is empty.
type bitset []uint64

func (b bitset) word(w int) uint64 {
	if w >= len(b) {
		return 0
	}
	return b[w]
}

func (b *bitset) addWord(w int, bits uint64) {
	if w >= len(*b) {
		*b = append(*b, make([]uint64, w+1-len(*b))...)
	}
	(*b)[w] |= bits
}

func (b bitset) has(i int) bool { return b.word(i/64)>>(i%64)&1 != 0 }

func (b *bitset) add(i int) { b.addWord(i/64, 1<<(i%64)) }

func (b bitset) remove(i int) {
	if b.has(i) {
		b[i/64] &^= 1 << (i % 64)
	}
}

// agenda lists the words of a bitset that need looking at, each once, so that no work grows with an object's size.
type agenda struct {
	words  []int
	listed bitset
}

func (a *agenda) add(w int) {
	if !a.listed.has(w) {
		a.listed.add(w)
		a.words = append(a.words, w)
	}
}

// take removes and returns the word at a place in the list.
func (a *agenda) take(place int) int {
	w, end := a.words[place], len(a.words)-1
	a.listed.remove(w)
	a.words[place] = a.words[end]
	a.words = a.words[:end]
	return w
}
