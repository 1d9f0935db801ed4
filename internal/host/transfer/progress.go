package transfer

// Progress returns how many bytes have come, and how many the blob has. That is zero until some peer has described it.
func (d *Download) Progress() (got, size int) { return d.got.size, d.want.size }
