package httpapi

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
)

// advertiseMembers gives the members' addresses to an authenticated client that asks and has another list.
// It precedes the handler, so that the 503 of a removed node still names its successors.
func (s *Server) advertiseMembers(e *exchange) {
	knownTag := e.Request.Header.PeekCanonical([]byte(cluster.AdvertisementHeader))
	if len(knownTag) == 0 || s.getAdvertisement == nil {
		return
	}
	if advertisement := s.getAdvertisement(); advertisement.Tag != string(knownTag) {
		e.Response.Header.Set(cluster.AdvertisementHeader, advertisement.FormatHeader())
		if advertisement.Succession != "" {
			e.Response.Header.Set(succession.AnnouncementHeader, advertisement.Succession)
		}
	}
}
