package recovery

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// The stream of a dead process seldom grows. A recovery that has an early listing therefore goes on from a preview of
// the stream's end, so that its GETs and its update of the map overlap the seal. It completes only once each seal has
// taken the slot that its preview found free, and otherwise starts again without previews.
// See journal/bugs/seal-previews.md.

// mayPreview excludes cluster version 4, whose controller cannot replace a wrong loss report.
func (r *Recovery) mayPreview(process clustermap.Incarnation) bool {
	listing := r.manager.findRecentListing(process)
	return !r.hasFailedPreview && listing != nil && (listing.isRunning || listing.result != nil) &&
		r.manager.current.ClusterVersion >= clusterversion.V5
}

// requestSeal seals the stream of a dead process and reads its end.
func (r *Recovery) requestSeal(process clustermap.Incarnation) {
	current := r.attempt
	isQuerying := func() bool { return r.attempt == current && r.phase == phaseQuerying }
	isAwaited := func() bool { return r.attempt == current && r.getPreviewedEndKey(process) != "" }
	isSealRead := false
	r.manager.requestStream(process, streamReader{
		recovery: r, isCurrent: func() bool { return isQuerying() || isAwaited() },
		onRead: func(contents logstream.Contents) {
			isSealRead = true
			stream := r.findDeadStream(process)
			if isAwaited() && (contents.EndKey != stream.previewedEndKey || contents.IsClean) {
				r.discardPreviews()
				return
			}
			stream.previewedEndKey = ""
			r.addDeadStream(process, contents)
		},
	})
	if !r.mayPreview(process) {
		return
	}
	r.manager.requestStream(process, streamReader{
		recovery: r, isPreview: true, isCurrent: func() bool { return isQuerying() && !isSealRead },
		onRead: func(contents logstream.Contents) {
			if isSealRead = contents.IsSealed; !isSealRead {
				r.findDeadStream(process).previewedEndKey, contents.IsSealed = contents.EndKey, true
				r.layouts[process] = contents.Layout
			}
			r.addDeadStream(process, contents)
		},
	})
}

// getPreviewedEndKey returns "" unless a preview of the stream of process awaits its seal.
func (r *Recovery) getPreviewedEndKey(process clustermap.Incarnation) string {
	if stream := r.findDeadStream(process); stream != nil {
		return stream.previewedEndKey
	}
	return ""
}

// dependsOnPreview reports whether the attempt has assumed something that the bucket has yet to confirm.
func (r *Recovery) dependsOnPreview() bool {
	return r.assumesEmptiness && r.isCheckingEmptiness ||
		slices.ContainsFunc(r.deadStreams, func(stream deadStream) bool { return stream.previewedEndKey != "" })
}

func (r *Recovery) discardPreviews() {
	r.hasFailedPreview = true
	r.restart()
}
