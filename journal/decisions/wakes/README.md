# Wakes

- [Admitting wakes in one place](admission.md)
- [Awake databases keep their pages](awake-databases-keep-their-pages.md)
- [Wakes share their messages](batched-wakes.md)
- [Choosing a foothold by the first page's longest chain](choosing-a-foothold.md)
- [What the slowest cold sessions wait for](cold-sessions.md)
- [Cold wakes on two cores](cold-wakes-on-two-cores.md)
- [Where a commit waits during a storm](commits-beside-wakes.md)
- [The disk tier: keep the bytes, and predict less](disk-tier.md)
- [Few peers for each node, however large the fleet](few-peers.md)
- [Why residents still waited](first-pages-of-residents.md)
- [A flood of reads runs apart, on small pages](floods.md)
- [Following keys ahead](following-keys.md)
- [Footholds: a small part of every database stays on a page server's disk](footholds.md)
- [How large a head and a group should be](head-and-group-sizes.md)
- [Homes and residents: which databases a page server copies to its disk](homes.md)
- [Hot sets: a first page in one to three rounds](hot-sets.md)
- [Placing wakes, and refusing them](hot-spots.md)
- [A cold join](joins.md)
- [Lanes: nothing fetched ahead delays an awaited read](lanes.md)
- [Bytes are saved only on a link that is measured to be narrow](narrow-links.md)
- [Overflow chains in the layout](overflow-chains.md)
- [What each predictor gains, and long statements](predictors.md)
- [One scheduler for the store's reads](read-scheduler.md)
- [Residents by levels, and what limits a cold session](resident-levels.md)
- [The scout and read-ahead](scout.md)
- [What a session costs](session-cost.md)
- [Databases share parsed schemas](shared-connections.md)
- [Signposts: a row through an index in two rounds](signposts.md)
- [Outlines, and single leaves from the store and the tier](single-leaves.md)
- [On a full link, a cold prefetch reads slots first](slots-first.md)
- [One store client](store-client.md)
- [Laying pages out in tree order](tree-order.md)
- [The trips of an idle database's sessions](trips-of-idle-sessions.md)
- [Upkeep yields to a storm](upkeep.md)
- [What a wake costs](wake-cost.md)
- [What limits wakes a second](wake-rate.md)
