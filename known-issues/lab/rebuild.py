"""What the two checks of a catalog's rebuild share: some commits to lose, and the steps of catalog.md."""


def rebuild(cluster, url):
    """Stops the computes, loses every catalog disk, and starts the members on the store at `url`."""
    members = cluster.role("catalog")
    cluster.kill(*members, *cluster.role("compute"))
    cluster.wipe(*members)
    cluster.point(members, url)
    cluster.start(members[0], extra=["--rebuild"])
    cluster.start(*members[1:])
