/** The groups of computers that slow links join. */
import type { PeerStatus } from "../../api/types";
import { formatCount, formatTime } from "../state/wording";
import { Icon } from "../widgets/icon";

export function SiteList({ status }: { status: PeerStatus }) {
  const { sites = [], members = [], devices = [] } = status;
  if (sites.length === 0) return null;
  const findName = (deviceId: number | undefined) => {
    if (deviceId === status.deviceId) return "this computer";
    const id = members.find((member) => member.deviceId === deviceId)?.id;
    return devices.find((device) => device.id === id)?.name ?? "an unknown computer";
  };
  return (
    <section aria-label="Sites">
      <h3 class="list-heading">{formatCount(sites.length, "site")}</h3>
      <ul class="people">
        {sites.map((site) => {
          const [firstId] = site.deviceIds;
          return (
            <li key={firstId}>
              <Icon name="computer" />
              <div class="device">
                <div class="strong">
                  {site.own ? "This site" : `Site of ${findName(firstId)}`} ·{" "}
                  {formatCount(site.deviceIds.length, "computer")}
                </div>
                {site.gatewayDeviceId !== undefined && (
                  <div>
                    Linked by {findName(site.gatewayDeviceId)} to {findName(site.uplinkDeviceId)}
                  </div>
                )}
                {!site.own && (
                  <div class="detail">
                    {site.missingIdCount === 0
                      ? "Up to date"
                      : `${formatCount(site.missingIdCount, "change")} behind`}
                    {` · Last seen ${formatTime(site.lastSeenMillis)}`}
                  </div>
                )}
              </div>
            </li>
          );
        })}
      </ul>
    </section>
  );
}
