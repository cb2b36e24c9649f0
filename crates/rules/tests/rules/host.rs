//! A host for one game, which counts what its rules read.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use murmuration_module::{Field, Manifest, State};
use murmuration_rules::Versions;
use murmuration_rules::internal::{Effects, Refusal, Source, manifest, run};

pub struct Host<G> {
    pub state: State,
    pub rows_read: Arc<AtomicUsize>,
    game: PhantomData<G>,
}

struct Counted(State, Arc<AtomicUsize>);

impl Source for Counted {
    fn get(&self, field: &str, row: Option<&str>) -> Option<Vec<u8>> {
        self.1.fetch_add(row.is_some().into(), Ordering::Relaxed);
        match (row, self.0.field(field)?) {
            (Some(row), _) => self.0.row(field, row).map(Into::into),
            (None, Field::Plain(json)) => Some(json.into()),
            (None, Field::Table) => Some(vec![]),
        }
    }

    fn next(&self, field: &str, row: Option<&str>, backwards: bool) -> Option<String> {
        let row = match backwards {
            true => self.0.rows_between(field, None, row).next_back(),
            false => self.0.rows_between(field, row, None).next(),
        };
        row.map(|it| it.0.into())
    }

    fn count(&self, field: &str) -> usize {
        self.0.count(field)
    }

    fn fields(&self) -> Vec<String> {
        self.0.fields().map(|it| it.0.into()).collect()
    }
}

impl<G: Versions> Host<G> {
    /// The state, with this game's tables.
    pub fn over(mut state: State) -> Self {
        state.reshape(
            &serde_json::from_slice::<Manifest>(&manifest::<G>().unwrap()).unwrap().tables,
        );
        Self { state, rows_read: Arc::default(), game: PhantomData }
    }

    pub fn start() -> Self {
        let mut host = Self::over(State::default());
        host.run("start", "null").unwrap();
        host
    }

    fn source(&self) -> Arc<dyn Source> {
        Arc::new(Counted(self.state.clone(), self.rows_read.clone()))
    }

    pub fn run(&mut self, rule: &str, call: &str) -> Result<Effects, Refusal> {
        self.run_inheriting(rule, call, None)
    }

    pub fn run_inheriting(
        &mut self,
        rule: &str,
        call: &str,
        inherited: Option<Vec<u8>>,
    ) -> Result<Effects, Refusal> {
        let input = format!(r#"["{rule}",{call},"ann","{}",5,1,null,null]"#, "07".repeat(32));
        let effects = run::<G>(input.as_bytes(), &self.source(), || inherited)?;
        for (key, value) in &effects.writes {
            let (field, row) = key.split_once('\0').map_or((&**key, None), |it| (it.0, Some(it.1)));
            match value {
                Some(value) => self.state.put(field, row, value).unwrap(),
                None => self.state.delete(field, row),
            }
        }
        Ok(effects)
    }

    pub fn play(&mut self, action: &G::Move) -> Result<Effects, Refusal> {
        self.run("move", str::from_utf8(&G::move_as_json(action).unwrap()).unwrap())
    }

    pub fn read(&self) -> G {
        G::read(*G::ALL.end(), &self.source()).unwrap()
    }

    pub fn json(&self) -> String {
        self.state.value_at(&[""; 0]).unwrap()
    }
}

/// Implements `Rules` with only a way to make a move.
macro_rules! rules {
    ($game:ty, $version:literal, |$state:pat_param, $ctx:pat_param, $action:ident: $move:ty| $body:expr) => {
        impl murmuration_rules::Rules for $game {
            type Move = $move;
            type Timer = $move;
            const VERSION: u32 = $version;

            fn check(
                &self,
                _: &Context<$move>,
                _: &$move,
            ) -> Result<(), murmuration_rules::Illegal> {
                Ok(())
            }

            fn apply(&mut self, ctx: &mut Context<$move>, $action: $move) {
                let ($state, $ctx) = (self, ctx);
                $body
            }

            fn timer(&mut self, ctx: &mut Context<$move>, action: $move) {
                self.apply(ctx, action)
            }
        }
    };
}
pub(crate) use rules;
