package requesttable

// activityList orders the active clients from the least recently active. Its links are in
// the clients, where those of a container/list would cost each request three more cache misses.
type activityList struct {
	oldest, newest *client
}

func (l *activityList) appendClient(added *client) {
	if added.older = l.newest; l.newest == nil {
		l.oldest = added
	} else {
		l.newest.newer = added
	}
	l.newest, added.isActive = added, true
}

func (l *activityList) removeClient(removed *client) {
	if removed.older == nil {
		l.oldest = removed.newer
	} else {
		removed.older.newer = removed.newer
	}
	if removed.newer == nil {
		l.newest = removed.older
	} else {
		removed.newer.older = removed.older
	}
	removed.older, removed.newer, removed.isActive = nil, nil, false
}
