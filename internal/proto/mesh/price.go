package mesh

import (
	"math"
	"slices"
)

// Money is in millionths of whatever currency the cluster file uses.
type Money uint64

const (
	// MaxPrice and MaxSlowdown bound what the cluster file may say.
	MaxPrice, MaxSlowdown = 1e6, 100

	// From ThriftySlowdown on, little is spent on parity and backlogs. Below it, the time that those save costs more on the trees: see journal/prices.md.
	ThriftySlowdown = 0.5

	million = 1e6
	// Gigabyte is what prices are for.
	Gigabyte = 1e9
)

// MoneyOf rounds an amount. One that is not nothing stays something.
func MoneyOf(amount float64) Money { return Money(math.Ceil(amount*million - 1e-3)) }

// Amount returns it in the currency.
func (m Money) Amount() float64 { return float64(m) / million }

// Tariff is what a site's cluster file says of money. The zero value has no prices.
type Tariff struct {
	Prices []Money `most:"32"` // of a gigabyte on each of its links, by far site; it may end early
	// Slowdown is by how many thousandths work may take longer than it must, so as to cost less.
	Slowdown uint32
}

// Thrifty reports whether a link's bytes cost money, and the operator will give up much time to save that.
func (p Policy) Thrifty() bool { return p.Price > 0 && p.Slowdown >= ThriftySlowdown }

// TariffOf returns that of a site's links, given their policies.
func TariffOf(policies []Policy) (t Tariff) {
	for to, p := range policies {
		if p.Price > 0 {
			t.Prices = append(Pad(t.Prices, to), MoneyOf(p.Price))
			t.Slowdown = uint32(math.Round(1000 * p.Slowdown))
		}
	}
	return t
}

// Equal reports whether two say the same.
func (t Tariff) Equal(other Tariff) bool {
	return t.Slowdown == other.Slowdown && slices.Equal(t.Prices, other.Prices)
}

// Price returns that of a gigabyte on a link.
func (t Table) Price(from, to Site) float64 {
	if prices := t[from].Tariff.Prices; int(to) < len(prices) {
		return min(prices[to].Amount(), MaxPrice)
	}
	return 0
}

// PriceAlong returns that of a gigabyte along a chain of sites.
func (t Table) PriceAlong(path []Site) (price float64) {
	for i := 1; i < len(path); i++ {
		price += t.Price(path[i-1], path[i])
	}
	return price
}

// Slowdown returns the share by which work may take longer so as to cost less, and whether any link has a price.
// While sites have different cluster files, it is the least that any with prices allows.
func (t Table) Slowdown() (slowdown float64, priced bool) {
	for i := range t {
		if tariff := &t[i].Tariff; len(tariff.Prices) > 0 && t[i].Age <= RowLife {
			if allowed := min(float64(tariff.Slowdown)/1000, MaxSlowdown); !priced || allowed < slowdown {
				slowdown, priced = allowed, true
			}
		}
	}
	return slowdown, priced
}
