package engine

// SelectRange returns a view that has only the rows of keys, and keeps only the tables that hold them. The caller releases it.
func (v *View) SelectRange(keys KeyRange) *View {
	selectSpans := func(spans spanList) (selected spanList) {
		for _, part := range spans.skipBefore(keys.Start) {
			if !keys.endsAfter(part.Start) || !keys.endsAfter(keys.Start) {
				break
			}
			selected = append(selected, span{part.table, part.intersectRange(keys)})
		}
		return selected
	}
	selected := v.layout.cloneTiers()
	selected.bottom = selectSpans(selected.bottom)
	for tierIndex := range selected.tiers {
		level := &selected.tiers[tierIndex]
		level.incoming.spans = selectSpans(level.incoming.spans)
		for index := range level.runs {
			level.runs[index].spans = selectSpans(level.runs[index].spans)
		}
	}
	return newView(selected, v.counters, v.fingerprints, v.width)
}
