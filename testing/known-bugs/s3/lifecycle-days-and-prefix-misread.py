"""Lifecycle rules that are malformed are accepted as rules that delete more, or sooner.

Such XML comes from a file that was written by hand, as for `s3cmd setlifecycle`.
"""

from s3front import between, brief, main

LOGS = "<Filter><Prefix>logs/</Prefix></Filter>"


def rule_in_force(front, scope, days):
    front.must("DELETE", "/videos?lifecycle")
    rule = f"<Status>Enabled</Status>{scope}<Expiration><Days>{days}</Days></Expiration>"
    xml = f"<LifecycleConfiguration><Rule>{rule}</Rule></LifecycleConfiguration>"
    answer = front.signed("PUT", "/videos?lifecycle", xml.encode())
    if answer.status != 200:
        print(f"{scope} Days={days}: {brief(answer)}")
        return None
    stored = front.must("GET", "/videos?lifecycle").body
    found = between(stored, "Prefix"), int(between(stored, "Days"))
    print(f"{scope} Days={days}: 200, stored as {found}")
    return found


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    assert rule_in_force(front, LOGS, "1825") == ("logs/", 1825), "the control failed"
    cases = [
        (LOGS, "1,825"),
        (LOGS, "7 years"),
        ('<Filter Prefix="logs/"/>', "1825"),
        ("<Filter><Prefix></Prefix>logs/</Filter>", "1825"),
    ]
    misread = [it for it in cases if rule_in_force(front, *it) not in (None, ("logs/", 1825))]
    if misread:
        return (
            f"{len(misread)} malformed rules were put in force, and delete more than was written."
        )


main(reproduce)
