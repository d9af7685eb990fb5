//! Decides, with no I/O, what is wrong with each of a node's links.
//!
//! A link is watched while it is in use. It is *silent* once it has owed an answer for a while, pings included, and
//! nothing at all has come over it. That may be the fault of either end, so a witness is asked to try the other. Only
//! if the witness gets an answer, and the silence outlasts that, is the link *cut*. It is *slow* once several pings more
//! are late than prompt. Those go aside, over a connection of their own, so that neither this node's queues nor its busy threads count.
//!
//! A path can pass small packets and lose full ones. So while the node's own work hears nothing over a link, a ping now
//! and then is a large one, and the pings behind it share the work's fate.
//!
//! Time is counted in ticks, so a node that stalls blames nobody. Busy machines make links seem slow or silent for a
//! moment, so trouble must also last several times as long as any that has lately ended by itself. A link that was bad
//! is *recovering* for a time that grows with each relapse.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewell_wire::links::{BadLinks, Condition, Far};

const TICK: Duration = Duration::from_millis(50);
const TICK_AT_REST: Duration = Duration::from_millis(200);
/// A link counts as in use for this long after its last message.
const USE_LASTS: Duration = Duration::from_secs(2);
const TIME_EVERY: Duration = Duration::from_millis(90);
/// A gateway may use hundreds of links. The rest are pinged only when they owe an answer.
const TIMED_MAX: usize = 16;
const LARGE_PING_EVERY: Duration = Duration::from_secs(1);
const WARD_EVERY: Duration = Duration::from_millis(390);
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(40);
/// A ping that takes longer than this, and isn't late, hardly speaks for its link.
const PROMPT_ROUND_TRIP: Duration = Duration::from_millis(10);
const SLOWNESS_MIN: f64 = 3.0;
/// A slow link has at least half of this after a late ping, so that a few prompt ones in a row don't clear it.
const SLOWNESS_MAX: f64 = 12.0;
const ASK_WITNESS_EVERY: Duration = Duration::from_millis(200);
/// How long a silence must outlast the witness's answer.
const CUT_AFTER: Duration = Duration::from_millis(250);
/// Trouble must last this many times as long as the [`Noise`], which is taken to be no more than these.
const NOISE_MARGIN: f64 = 3.0;
const SLOWNESS_MARGIN: f64 = 2.0;
const NOISE_MAX: Noise = Noise { wait_s: 0.8, slowness: 8.0, stall_s: 0.1 };
/// Where this thread has waited for a core, others may well wait this many times as long.
const STALL_MARGIN: f64 = 4.0;
/// A round trip seldom meets more waits of that length, and only several late ones make a link slow.
const STALLS_A_ROUND_TRIP: f64 = 3.0;
const NOISE_HALF_LIFE: Duration = Duration::from_secs(5);
/// And how much longer, if the witness only knows that the other end runs. It may then just be busy.
const BUSY_TIME_MAX: Duration = Duration::from_secs(3);
const STORE_PROBE_GAP_MAX: Duration = Duration::from_secs(2);
/// After the first bad spell, the second, and any later one.
const RECOVERY_S: [u64; 3] = [5, 20, 80];
const RELAPSES_FORGOTTEN_AFTER: Duration = Duration::from_secs(300);

struct Limits {
    ping_after: Duration,
    silent_after: Duration,
}

const NODES: Limits =
    Limits { ping_after: Duration::from_millis(90), silent_after: Duration::from_millis(190) };
const STORE: Limits =
    Limits { ping_after: Duration::from_millis(290), silent_after: Duration::from_millis(490) };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// Over the connection that the node's work uses.
    Usual,
    Aside,
    /// Aside, with more bytes each way than any packet holds.
    Large,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// To be answered with [`Watch::pinged`].
    Ping(Far, Way),
    /// To be answered with [`Watch::witnessed`].
    AskWitness(Far),
    /// Have some others of its kind [`Watch::include`]d, which shows whether the trouble is at this end.
    Compare(Far),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pong {
    /// With the round trip, if the ping waited for nothing else.
    Answered(Option<Duration>),
    Failed,
}

/// What a witness says of the other end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Testimony {
    Answers,
    /// It doesn't answer the witness either, but its heartbeats still come.
    Runs,
    #[default]
    Nothing,
}

/// What a link has carried since the last tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Activity {
    pub sent: bool,
    pub heard: bool,
    pub awaits_reply: bool,
    /// This node sends more than the link takes, which explains any delay.
    pub is_backed_up: bool,
}

#[derive(Default)]
struct Path {
    /// By the node's own work, and by that or a comparison.
    needed_until: Duration,
    used_until: Duration,
    is_timed: bool,
    is_ward: bool,
    is_backed_up: bool,
    /// Since when it has owed an answer and sent nothing.
    quiet_since: Option<Duration>,
    /// By [`Way`].
    is_pinging: [bool; 3],
    /// Since when the work has sent something and heard nothing, as far as no large ping has followed that up.
    unheard_since: Option<Duration>,
    pinged_at: Option<Duration>,
    /// Rises by one with each late ping. It falls by two with a prompt one, and by a quarter with any other. One that is twice as late
    /// counts twice, since pings go one at a time, and the slowest links would otherwise take longest to be found.
    slowness: f64,
    worst_slowness: f64,
    is_slow: bool,
    is_compared: bool,
    silence: Option<Silence>,
    /// When it was last slow or cut, and how many such spells it has had lately.
    bad_at: Option<Duration>,
    spells: usize,
}

#[derive(Default)]
struct Silence {
    next_ask: Duration,
    is_asking: bool,
    vouched_at: Option<Duration>,
    is_cut: bool,
}

/// The worst trouble that has ended by itself on any link, fading with time.
#[derive(Clone, Copy, Default)]
struct Noise {
    wait_s: f64,
    slowness: f64,
    /// How late a tick came.
    stall_s: f64,
}

impl Noise {
    fn add(&mut self, wait: Duration, slowness: f64) {
        // Whatever lasts longer than even the most noise could excuse was a fault.
        let mix = |known: &mut f64, new: f64, most: f64| {
            *known = known.max(if new <= NOISE_MARGIN * most { new.min(most) } else { 0.0 });
        };
        mix(&mut self.wait_s, wait.as_secs_f64(), NOISE_MAX.wait_s);
        mix(&mut self.slowness, slowness, NOISE_MAX.slowness);
    }

    fn fade(&mut self, elapsed: Duration) {
        let left = 0.5f64.powf(elapsed.div_duration_f64(NOISE_HALF_LIFE));
        *self =
            Self { wait_s: self.wait_s * left, slowness: self.slowness * left, stall_s: self.stall_s * left };
    }

    fn cut_after(self) -> Duration {
        CUT_AFTER.max(Duration::from_secs_f64(NOISE_MARGIN * self.wait_s.max(STALL_MARGIN * self.stall_s)))
    }

    fn slow_round_trip(self) -> Duration {
        SLOW_ROUND_TRIP.max(Duration::from_secs_f64(STALLS_A_ROUND_TRIP * self.stall_s))
    }

    fn prompt_round_trip(self) -> Duration {
        PROMPT_ROUND_TRIP.max(Duration::from_secs_f64(STALL_MARGIN * self.stall_s))
    }

    fn slowness_min(self) -> f64 {
        SLOWNESS_MIN.max((SLOWNESS_MARGIN * self.slowness).ceil())
    }
}

#[derive(Default)]
pub struct Watch {
    paths: BTreeMap<Far, Path>,
    now: Duration,
    noise: Noise,
}

impl Watch {
    pub fn saw(&mut self, far: &Far, activity: Activity) {
        if activity.heard {
            self.heard(far);
            if let Some(path) = self.paths.get_mut(far) {
                path.unheard_since = None;
            }
        }
        if !activity.sent && !activity.awaits_reply {
            return;
        }
        let now = self.now;
        let has_room =
            |paths: &BTreeMap<_, Path>| paths.values().filter(|it| it.is_timed).count() < TIMED_MAX;
        let is_new = self.paths.get(far).is_none_or(|path| path.used_until <= now);
        let starts_timing = is_new && *far != Far::Store && has_room(&self.paths);
        let path = self.paths.entry(far.clone()).or_default();
        (path.needed_until, path.used_until) = (now + USE_LASTS, now + USE_LASTS);
        path.is_timed |= starts_timing;
        path.is_backed_up |= activity.is_backed_up;
        path.unheard_since.get_or_insert(now);
        path.quiet_since.get_or_insert(now);
    }

    /// Times a link for a while, whether or not it is in use.
    pub fn include(&mut self, far: Far) {
        let path = self.paths.entry(far).or_default();
        (path.used_until, path.is_timed) = (self.now + USE_LASTS, true);
    }

    /// Sets the nodes that this one watches at all times, on the leader's behalf.
    pub fn set_wards(&mut self, wards: Vec<Far>) {
        self.paths.values_mut().for_each(|path| path.is_ward = false);
        wards.into_iter().for_each(|far| self.paths.entry(far).or_default().is_ward = true);
    }

    /// For a process that is dead. What was known of the link to it says nothing of the next.
    pub fn forget(&mut self, far: &Far) {
        self.paths.remove(far);
    }

    pub fn pinged(&mut self, far: &Far, way: Way, pong: Pong) {
        let Some(path) = self.paths.get_mut(far) else { return };
        path.is_pinging[way as usize] = false;
        let Pong::Answered(round_trip) = pong else { return };
        if let Some(round_trip) = round_trip.filter(|_| way == Way::Aside && !path.is_cut()) {
            let passed_slowness = path.time(round_trip, self.noise);
            self.noise.add(round_trip, passed_slowness);
        }
        self.heard(far);
    }

    /// After a late answer the next ping needn't wait for a tick.
    pub fn follow_up(&mut self, far: &Far) -> Option<Action> {
        let path = self.paths.get_mut(far).filter(|path| path.slowness > 0.0 && !path.is_slow)?;
        let was_pinging = std::mem::replace(&mut path.is_pinging[Way::Aside as usize], true);
        (!was_pinging).then(|| Action::Ping(far.clone(), Way::Aside))
    }

    pub fn witnessed(&mut self, far: &Far, testimony: Testimony) {
        if let Some(silence) = self.paths.get_mut(far).and_then(|path| path.silence.as_mut())
            && std::mem::take(&mut silence.is_asking)
        {
            let at = match testimony {
                Testimony::Answers => Some(self.now),
                Testimony::Runs => Some(self.now + BUSY_TIME_MAX),
                Testimony::Nothing => None,
            };
            silence.vouched_at = at.map(|at| silence.vouched_at.map_or(at, |earlier| earlier.min(at)));
        }
    }

    fn heard(&mut self, far: &Far) {
        let Some(path) = self.paths.get_mut(far) else { return };
        if let Some(since) = path.quiet_since.take()
            && path.silence.take().is_some_and(|silence| !silence.is_cut)
        {
            self.noise.add(self.now - since, 0.0);
        }
    }

    /// Takes in how much later than planned a tick comes.
    pub fn stalled(&mut self, time: Duration) {
        self.noise.stall_s = self.noise.stall_s.max(time.as_secs_f64().min(NOISE_MAX.stall_s));
    }

    pub fn stall(&self) -> Duration {
        Duration::from_secs_f64(self.noise.stall_s)
    }

    pub fn tick(&mut self, elapsed: Duration) -> Vec<Action> {
        let elapsed = elapsed.min(self.tick_time() + TICK);
        self.now += elapsed;
        self.noise.fade(elapsed);
        let (now, cut_after) = (self.now, self.noise.cut_after());
        let mut actions = Vec::new();
        self.paths.retain(|far, path| {
            path.judge(far, now, cut_after, &mut actions);
            path.ping(far, now, &mut actions);
            path.is_ward || path.is_watched(now) || path.bad_at.is_some()
        });
        actions
    }

    /// How long after the last tick the next is wanted.
    pub fn tick_time(&self) -> Duration {
        let is_calm =
            |path: &Path| path.used_until <= self.now && path.quiet_since.is_none() && !path.is_slow;
        if self.paths.values().all(is_calm) { TICK_AT_REST } else { TICK }
    }

    pub fn bad_links(&self) -> BadLinks {
        let any_cut = self.paths.values().any(Path::is_cut);
        let condition = |path: &Path| match &path.silence {
            Some(_) if path.is_cut() => Some(Condition::Cut),
            Some(_) if any_cut => Some(Condition::Silent),
            _ if path.is_slow => Some(Condition::Slow),
            _ => path.is_recovering(self.now).then_some(Condition::Recovering),
        };
        self.paths.iter().filter_map(|(far, path)| Some((far.clone(), condition(path)?))).collect()
    }
}

impl Path {
    /// Takes in a round trip. If that ends a spell in which the link never came to be slow, gives the spell's worst.
    fn time(&mut self, round_trip: Duration, noise: Noise) -> f64 {
        let is_excused =
            std::mem::take(&mut self.is_backed_up) || !self.is_timed || round_trip < noise.slow_round_trip();
        let is_late = round_trip >= SLOW_ROUND_TRIP && (self.is_slow || !is_excused);
        // A ping that only a stall excuses hardly clears a suspect. But a mended link may bring no quicker ones.
        let unclear = match self.is_slow {
            true => noise.prompt_round_trip()..SLOW_ROUND_TRIP,
            false => PROMPT_ROUND_TRIP..noise.slow_round_trip(),
        };
        let weight = match is_late {
            true if round_trip >= 2 * noise.slow_round_trip() => 2.0,
            true => 1.0,
            false if unclear.contains(&round_trip) => -0.25,
            false => -2.0,
        };
        self.slowness = (self.slowness + weight).max(0.0);
        self.is_slow = self.slowness > 0.0 && (self.is_slow || self.slowness >= noise.slowness_min());
        if self.is_slow {
            let least = if is_late { SLOWNESS_MAX / 2.0 } else { 0.0 };
            self.slowness = self.slowness.clamp(least, SLOWNESS_MAX);
        }
        self.worst_slowness = if self.is_slow { 0.0 } else { self.worst_slowness.max(self.slowness) };
        if self.slowness == 0.0 { std::mem::take(&mut self.worst_slowness) } else { 0.0 }
    }

    fn is_cut(&self) -> bool {
        self.silence.as_ref().is_some_and(|silence| silence.is_cut)
    }

    fn is_recovering(&self, now: Duration) -> bool {
        let time = || Duration::from_secs(RECOVERY_S[self.spells.min(RECOVERY_S.len()) - 1]);
        self.bad_at.is_some_and(|at| now < at + time())
    }

    fn is_watched(&self, now: Duration) -> bool {
        now < self.used_until || self.quiet_since.is_some() || self.is_recovering(now)
    }

    fn judge(&mut self, far: &Far, now: Duration, cut_after: Duration, actions: &mut Vec<Action>) {
        let quiet = self.quiet_since.map_or(Duration::ZERO, |since| now - since);
        // Every node has wards, so their false alarms would come from the whole fleet at once.
        let is_only_ward = self.is_ward && self.used_until <= now;
        if quiet >= if is_only_ward { cut_after } else { limits(far).silent_after } || self.silence.is_some()
        {
            let silence = self.silence.get_or_insert_default();
            silence.is_cut |= silence.vouched_at.is_some_and(|at| at + cut_after <= now);
            if !silence.is_cut && !silence.is_asking && silence.next_ask <= now {
                (silence.is_asking, silence.next_ask) = (true, now + ASK_WITNESS_EVERY.max(quiet / 4));
                actions.push(Action::AskWitness(far.clone()));
            }
        }
        let is_doubted = self.silence.is_some() || self.slowness >= SLOWNESS_MIN - 1.0;
        if !std::mem::replace(&mut self.is_compared, is_doubted) && is_doubted && now < self.needed_until {
            actions.push(Action::Compare(far.clone()));
        }
        if self.is_cut() || self.is_slow {
            let goes_on = self.bad_at.is_some_and(|at| now - at <= 2 * TICK);
            (self.bad_at, self.spells) = (Some(now), self.spells + usize::from(!goes_on));
        } else if self.bad_at.take_if(|at| *at + RELAPSES_FORGOTTEN_AFTER <= now).is_some() {
            self.spells = 0;
        }
        self.is_timed &= now < self.used_until;
    }

    fn ping(&mut self, far: &Far, now: Duration, actions: &mut Vec<Action>) {
        let quiet = self.quiet_since.map_or(Duration::ZERO, |since| now - since);
        let is_owed = quiet >= limits(far).ping_after;
        if *far != Far::Store
            && self.unheard_since.take_if(|since| *since + LARGE_PING_EVERY <= now).is_some()
            && !std::mem::replace(&mut self.is_pinging[Way::Large as usize], true)
        {
            self.quiet_since.get_or_insert(now);
            actions.push(Action::Ping(far.clone(), Way::Large));
        }
        let (way, every) = match far {
            // Each costs a request, and in an outage every page server would be sending them.
            Far::Store if is_owed => (Way::Usual, (quiet / 8).clamp(TIME_EVERY, STORE_PROBE_GAP_MAX)),
            Far::Store => return,
            _ if self.is_timed || self.silence.is_some() || self.is_slow => (Way::Aside, TIME_EVERY),
            _ if self.is_ward || self.is_recovering(now) => (Way::Aside, WARD_EVERY),
            _ if is_owed => (Way::Usual, TIME_EVERY),
            _ => return,
        };
        if self.pinged_at.is_none_or(|at| at + every <= now)
            && !std::mem::replace(&mut self.is_pinging[way as usize], true)
        {
            self.pinged_at = Some(now);
            actions.push(Action::Ping(far.clone(), way));
        }
        if self.is_pinging[way as usize] {
            self.quiet_since.get_or_insert(now);
        }
    }
}

fn limits(far: &Far) -> Limits {
    if *far == Far::Store { STORE } else { NODES }
}
