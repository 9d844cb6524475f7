# Example Prometheus rules for a job named `wakemap`. Where craft go off to recharge, lengthen
# CraftDown and CraftOutOfReach past a recharge.
groups:
  - name: wakemap
    rules:
      - alert: CraftDown
        expr: up{job="wakemap"} == 0
        for: 30m
        annotations: {summary: "{{ $labels.instance }} does not answer. Start it. If it is gone for good, `wakemap retire --stolen` it and drop it from the targets."}
      - alert: CraftAnswersNoReads
        expr: wakemap_ready == 0 unless on (instance) wakemap_retired == 1
        for: 5m
        annotations: {summary: "`wakemap status` says what {{ $labels.instance }} waits for. If it has lost its card and those are laid up, use `wakemap replace`."}
      - alert: CraftBehind
        expr: wakemap_batches < scalar(max(wakemap_batches offset 2m)) unless on (instance) wakemap_retired == 1
        for: 2m
        annotations: {summary: "{{ $labels.instance }} is cut off, or its radio is full."}
      - alert: CraftOutOfReach
        expr: max(wakemap_unreachable_craft unless on (instance) wakemap_retired == 1) > 0
        for: 5m
        annotations: {summary: "The fleet is split, or a craft is off. `wakemap status` names them."}
      - alert: LinkLossy
        expr: wakemap_link_loss_ratio > 0.5
        for: 5m
        annotations: {summary: "{{ $labels.instance }} loses most packets. Check its antenna."}
      - alert: SensorSilent
        expr: wakemap_sensor_silent_seconds > 900 unless on (instance) (wakemap_sensor_state{state="none"} == 1 or wakemap_retired == 1)
        annotations: {summary: "{{ $labels.instance }} hears no vessel. Unless SensorDead fires too, its water is empty or its antenna broken."}
      - alert: SensorDead
        expr: wakemap_sensor_state{state="silent"} == 1 unless on (instance) wakemap_retired == 1
        for: 5m
        annotations: {summary: "{{ $labels.instance }} gets nothing from its sensors, so it watches no water."}
      - alert: TrafficStopped
        expr: max by (about) (wakemap_recent_event{kind="stopped"}) == 1
        annotations: {summary: "Traffic at {{ $labels.about }} has stopped, against like weekdays. `wakemap events` has the figures."}
      - alert: TrafficLeapt
        expr: max by (about) (wakemap_recent_event{kind="leapt"}) == 1
        annotations: {summary: "Traffic at {{ $labels.about }} has leapt, against like weekdays. `wakemap events` has the figures."}
      - alert: LaneOpenedOrClosed
        expr: max by (about, kind) (wakemap_recent_event{kind=~"opened|closed"}) == 1
        annotations: {summary: "The lane at {{ $labels.about }} has {{ $labels.kind }}. `wakemap events` has the figures."}
      - alert: SensorSilentAtStation
        expr: max by (about) (wakemap_recent_event{kind="silent"}) == 1
        annotations: {summary: "The sensors of {{ $labels.about }} are silent. This is SensorDead for craft that cannot be scraped."}
      - alert: FeedBacklog
        expr: wakemap_feed_backlog_rows > 5000 or wakemap_feed_stalled_seconds > 60 or sum without (route, status) (rate(wakemap_calls_total{status="401",route=~"/v1/(area|water|feeds.*)"}[2m])) > 0.1
        for: 5m
        annotations: {summary: "The feed at {{ $labels.instance }} cannot get its rows saved, or its key is refused."}
      - alert: DiskFails
        expr: increase(wakemap_disk_errors_total[5m]) > 0
        annotations: {summary: "{{ $labels.instance }} saves nothing until its disk works."}
      - alert: ModelFails
        expr: increase(wakemap_model_failures_total[1h]) > 0
        annotations: {summary: "{{ $labels.instance }} met a fault in its model, and may refuse batches. Report its log."}
      - alert: MessagesRejected
        expr: rate(wakemap_rejected_messages_total[5m]) > 0
        for: 15m
        annotations: {summary: "The log of {{ $labels.instance }} says who sends them, and why."}
      - alert: MixedReleases
        expr: count(count by (version) (wakemap_release_info unless on (instance) wakemap_retired == 1)) > 1
        for: 1h
        annotations: {summary: "An upgrade is unfinished. Craft of the two releases may answer differently."}
