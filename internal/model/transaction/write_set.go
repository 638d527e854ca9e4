package transaction

// WriteSet is a bitmap of the indexes of a request's writes.
type WriteSet []byte

// HasIndex accepts any index from 0.
func (s WriteSet) HasIndex(index int) bool {
	return index/8 < len(s) && s[index/8]&(1<<(index%8)) != 0
}

// AddIndex grows the set as needed.
func (s *WriteSet) AddIndex(index int) {
	for len(*s) <= index/8 {
		*s = append(*s, 0)
	}
	(*s)[index/8] |= 1 << (index % 8)
}
