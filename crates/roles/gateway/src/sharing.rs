//! Lets requests that overlap share a value, which goes with the last of them.

use std::collections::HashMap;
use std::hash::Hash;
use std::ops::Deref;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

type Register<K, V> = Arc<Mutex<HashMap<K, Weak<Shared<K, V>>>>>;

pub struct Sharing<K: Hash + Eq, V>(Register<K, V>);

pub struct Shared<K: Hash + Eq, V> {
    key: K,
    value: V,
    register: Register<K, V>,
}

impl<K: Hash + Eq, V> Default for Sharing<K, V> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Hash + Eq + Clone, V> Sharing<K, V> {
    /// Also says whether the value is new.
    pub fn join(&self, key: K, make: impl FnOnce() -> V) -> (Arc<Shared<K, V>>, bool) {
        let mut register = self.0.lock();
        if let Some(shared) = register.get(&key).and_then(Weak::upgrade) {
            return (shared, false);
        }
        let shared = Arc::new(Shared { key: key.clone(), value: make(), register: self.0.clone() });
        register.insert(key, Arc::downgrade(&shared));
        (shared, true)
    }
}

impl<K: Hash + Eq, V> Deref for Shared<K, V> {
    type Target = V;

    fn deref(&self) -> &V {
        &self.value
    }
}

impl<K: Hash + Eq, V> Drop for Shared<K, V> {
    fn drop(&mut self) {
        let mut register = self.register.lock();
        if register.get(&self.key).is_some_and(|known| known.strong_count() == 0) {
            register.remove(&self.key);
        }
    }
}
