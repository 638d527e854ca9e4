package httpapi

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
)

// advertiseMembers gives the members' addresses to an authenticated client that asks and has another list.
// It precedes the handler, so that the 503 of a removed node still names its successors.
func (s *Server) advertiseMembers(e *exchange) {
	knownTag := e.request.Header.GetValue(cluster.AdvertisementHeader)
	if len(knownTag) == 0 || s.getAdvertisement == nil {
		return
	}
	if advertisement := s.getAdvertisement(); advertisement.Tag != string(knownTag) {
		e.response.AddField(cluster.AdvertisementHeader, advertisement.FormatHeader())
		if advertisement.Succession != "" {
			e.response.AddField(succession.AnnouncementHeader, advertisement.Succession)
		}
	}
}
