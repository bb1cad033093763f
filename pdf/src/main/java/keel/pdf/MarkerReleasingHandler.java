package keel.pdf;

import java.io.OutputStream;
import java.lang.reflect.Field;
import org.apache.fop.apps.FOPException;
import org.apache.fop.apps.FOUserAgent;
import org.apache.fop.apps.MimeConstants;
import org.apache.fop.area.AreaTreeHandler;
import org.apache.fop.area.PageViewport;
import org.apache.fop.fo.pagination.PageSequence;

/**
 * Drops the markers of a finished page sequence. FOP retains them to the end of the document, and
 * through them the layout of every block, which takes gigabytes. It has no method for this.
 */
final class MarkerReleasingHandler extends AreaTreeHandler {
  private static final long MIN_GARBAGE_BYTES = 250L << 20;

  /** The heap in use at the start, or after the last collection. */
  private long liveBytes = measureUsedBytes();

  MarkerReleasingHandler(FOUserAgent agent, OutputStream output) throws FOPException {
    super(agent, MimeConstants.MIME_PDF, output);
  }

  @Override
  public void endPageSequence(PageSequence sequence) {
    super.endPageSequence(sequence);
    var pages = getAreaTreeModel().getCurrentPageSequence();
    try {
      Field markers = PageViewport.class.getDeclaredField("pageMarkers");
      markers.setAccessible(true);
      for (int index = 0; index < pages.getPageCount(); index++) {
        markers.set(pages.getPage(index), null);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this version of FOP has no PageViewport.pageMarkers", e);
    }
    // The serial collector would otherwise grow the old generation to its limit first.
    if (measureUsedBytes() > liveBytes + Math.max(liveBytes, MIN_GARBAGE_BYTES)) {
      System.gc();
      liveBytes = measureUsedBytes();
    }
  }

  private static long measureUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
