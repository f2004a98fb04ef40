# Packages are made by one script, and tested under a real systemd

One script makes the tarball and the Debian package from a program that is already built, and the
tests install each in a container that boots its own systemd. They run the install guide's own
commands. The Dockerfile was removed, since it had never been built and we had no engine to build it
with.

**Status:** decided in the second version, and still in force.

## The problem

Nothing could be installed. The systemd units had passed `systemd-analyze verify`, but had never
run, so nobody knew whether a node works inside their restrictions, comes back after a crash, or
stops before its timeout.

## Choices

| Question | Chosen | Passed over |
|---|---|---|
| What makes the package | `dpkg-deb` and `dpkg-shlibdeps`, from the tarball's own tree, so the two cannot differ. It takes 13 s. | `cargo-deb` would be one more tool to compile, and makes no tarball. debhelper wants to own the build, so `make test` would need a release build. |
| Where the tests install | An overlay of the test machine's own root, in memory, booted by `systemd-nspawn` with its own network. All four tests take 19 s. | `dpkg --root` runs no unit. `debootstrap` would also prove the `Depends` line, but needs the network on every run; that line comes from `dpkg-shlibdeps`, and is not tested. |
| What an upgrade restarts | Nothing. | Debian's custom is to restart services. A fleet that upgrades at one moment would then restart every catalog member at once. |
| What `dpkg --purge` removes | No data, and not the user. | It may be the last copy. |

The units ran unchanged. `lintian` still objects to the symbols, which we keep for profiles, and to
the forms of the copyright file and the changelog, so the package is fit for your own machines and
not for Debian's archive.

The Grafana dashboard stays, though we had no Grafana to open it in. The tests run every one of its
queries in a real Prometheus.

## Testing the example

The video pipeline in `examples/transcode` is run from the Python wheel and the tarball. It
publishes each result with a put that succeeds only if the name is absent. Our plan was to test it
by killing a worker and a gateway. But a dead worker publishes nothing, so that test would pass with
no condition on the put at all. It therefore also pauses a worker, and wakes it when another has
published its result. With the condition, `if_absent`, taken away, the test fails.

**Topic:** Running a cluster. The systemd units had never run.
